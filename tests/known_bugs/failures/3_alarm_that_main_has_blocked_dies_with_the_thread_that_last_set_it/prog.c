/* A watchdog: a thread sets an alarm, which `main` waits for with the signal blocked. */
#include "common.h"

static void *work(void *unused) {
    alarm(3);
    if (!control) die();
    return 0;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    lockclock_handles_deaths();
    sigset_t mask;
    sigemptyset(&mask), sigaddset(&mask, SIGALRM), pthread_sigmask(SIG_BLOCK, &mask, 0);
    NEED(pthread_join(spawn(work, 0), 0) == (control ? 0 : EOWNERDEAD));
    int has_rung = sigtimedwait(&mask, 0, &(struct timespec){15}) == SIGALRM;
    ANSWER(has_rung, "the alarm has %s", has_rung ? "rung" : "not rung after 15 s");
}
