/* A thread signals its program while it holds a mutex. `main` sleeps until a handler has run. */
#include "common.h"
MUTEX(mutex);
static void note(int signal) {}
static void *ask_to_stop(void *unused) {
    usleep(500000);
    if (!control) LOCK(&mutex);
    kill(getpid(), SIGUSR1);
    if (!control) UNLOCK(&mutex);
    return 0;
}
int main(int argc, char **argv) {
    control = IS_CONTROL;
    signal(SIGUSR1, note);
    spawn(ask_to_stop, 0);
    int is_woken = sleep(5) > 0;
    ANSWER(is_woken, "main has %s", is_woken ? "been woken" : "slept on");
}
