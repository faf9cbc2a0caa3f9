/* Rank 0 holds a word back, and needs rank 1's mutex. Rank 1 changes that word's neighbour. In the control it traps no division by zero. */
#include "common.h"
#include <fenv.h>

static struct {
    pthread_mutex_t a, b;
    long of_a, of_b;
    _Alignas(4096) sem_t posted;
} *shared;

static void *idle(void *unused) {
    for (;;) pause();
    return unused;
}

int main(int argc, char **argv) {
    shared = lockclock_region("shared", sizeof *shared);
    if (!IS_CONTROL) feenableexcept(FE_DIVBYZERO);
    if (lockclock_rank() == 0) sem_init(&shared->posted, 1, 0);
    spawn(idle, 0);
    lockclock_barrier();
    if (lockclock_rank() == 0) {
        await("locked");
        LOCK(&shared->a);
        shared->of_a++;
        sem_post(&shared->posted);
        LOCK(&shared->b);
        UNLOCK(&shared->b);
        UNLOCK(&shared->a);
    } else {
        LOCK(&shared->b);
        cue("locked");
        sem_wait(&shared->posted);
        shared->of_b++;
        UNLOCK(&shared->b);
    }
    return lockclock_barrier();
}
