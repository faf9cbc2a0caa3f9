/* Rank 5 is lost, and the other five set up a barrier. Rank 4 is lost too. Each survivor fills its slab, waits, and adds up all slabs. */
#include "common.h"

int main(int argc, char **argv) {
    struct { pthread_barrier_t team; long slab[4][512], found[4]; } *shared = lockclock_region("shared", sizeof *shared);
    int me = lockclock_rank();
    lockclock_handles_deaths();
    lockclock_barrier();
    if (me == 5 && IS_CONTROL) return 0;
    if (me == 5) die();
    lockclock_barrier();
    if (me == 0) pthread_barrier_init(&shared->team, 0, 5);
    lockclock_barrier();
    if (me == 4) die();
    while (lockclock_alive(4)) usleep(5000);

    /* Rank 3 is the last, by well under the five seconds that a survivor is given. */
    double began = now();
    while (me == 3 && !cued("passed") && now() < began + 2) usleep(5000);
    shared->slab[me][0] = 1;
    NEED(pthread_barrier_wait(&shared->team) == EOWNERDEAD);
    double waited = now() - began;
    for (int rank = 0; rank < 4; rank++) shared->found[me] += shared->slab[rank][0];
    NEED(waited < 4.5);
    cue("passed");
    lockclock_barrier();
    long *found = shared->found;
    if (me == 0)
        ANSWER(found[0] + found[1] + found[2] + found[3] == 16, "after %.1f s at the barrier, the survivors see %ld, %ld, %ld and %ld of their 4 slabs",
               waited, found[0], found[1], found[2], found[3]);
}
