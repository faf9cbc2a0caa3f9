#include "common.h"

/* A thread waits at a barrier. Its handler notes a signal in a global, and main comes to the barrier only after that. */
static pthread_barrier_t barrier;
static volatile sig_atomic_t noted[1 << 20];
static __thread int touches;
static void on_signal(int _) { if (touches) noted[1 << 19] = 1; cue("handled"); }
static void *waiter(void *_) {
    touches = !control;
    cue("waiting");
    pthread_barrier_wait(&barrier);
    return 0;
}
int main(int argc, char **argv) {
    control = IS_CONTROL;
    signal(SIGUSR1, on_signal);
    pthread_barrier_init(&barrier, 0, 2);
    pthread_t t = spawn(waiter, 0);
    await("waiting"), usleep(500000);
    pthread_kill(t, SIGUSR1);
    await("handled");
    pthread_barrier_wait(&barrier);
    join(t);
    ANSWER(1, "the handler ran during the wait");
}
