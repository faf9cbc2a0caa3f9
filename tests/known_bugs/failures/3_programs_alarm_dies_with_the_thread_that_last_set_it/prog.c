/* A watchdog: `main` sets an alarm, and a thread winds it up again. `main` must hear it once that thread has gone. */
#include "common.h"

static volatile sig_atomic_t has_rung;

static void ring(int signal) { has_rung = 1; }

static void *work(void *unused) {
    alarm(3);
    if (!control) die();
    return 0;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    lockclock_handles_deaths();
    signal(SIGALRM, ring);
    alarm(10);
    NEED(pthread_join(spawn(work, 0), 0) == (control ? 0 : EOWNERDEAD));
    for (double end = now() + 15; !has_rung && now() < end;) usleep(20000);
    ANSWER(has_rung, "the alarm has %s", has_rung ? "rung" : "not rung after 15 s");
}
