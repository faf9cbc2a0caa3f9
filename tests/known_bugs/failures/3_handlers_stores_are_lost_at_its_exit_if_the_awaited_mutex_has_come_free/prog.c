/* Rank 1 gets a signal while it waits for a mutex. Its handler tidies up, stores a result and exits. */
#include "common.h"

static long *result;

static void finish(int number) {
    cue("handling");
    usleep(500000);
    *result = 42;
    _exit(0);
}

int main(int argc, char **argv) {
    pthread_mutex_t *mutex = lockclock_region("mutex", sizeof *mutex);
    result = lockclock_region("result", sizeof *result);
    if (lockclock_rank() == 1) {
        await("held");
        signal(SIGALRM, finish);
        ualarm(300000, 0);
        LOCK(mutex);
        NEED(0);
    }
    LOCK(mutex);
    cue("held");
    await("handling");
    while (IS_CONTROL && lockclock_alive(1)) usleep(5000);
    UNLOCK(mutex);
    NEED(!lockclock_barrier());
    ANSWER(*result == 42, "the result is %ld", *result);
}
