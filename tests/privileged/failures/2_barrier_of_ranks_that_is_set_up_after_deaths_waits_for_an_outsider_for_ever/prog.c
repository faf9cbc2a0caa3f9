/* Rank 0 sets up a barrier for ranks 1 to 3, and watches their progress. Ranks 2 and 3 have died by then, or in the control just after. */
#include "common.h"

int main(int argc, char **argv) {
    struct { pthread_mutex_t mutex; pthread_barrier_t team; int outcome; } *shot = lockclock_region("shot", sizeof *shot);
    int rank = lockclock_rank(), outcome = 0;
    lockclock_handles_deaths();
    if (rank >= 2 && !IS_CONTROL) die();
    lockclock_barrier();
    if (rank == 0) pthread_barrier_init(&shot->team, 0, 3);
    lockclock_barrier();
    if (rank >= 2) die();
    if (rank == 1) {
        outcome = pthread_barrier_wait(&shot->team);
        LOCK(&shot->mutex), shot->outcome = outcome, UNLOCK(&shot->mutex);
        return 0;
    }
    for (double end = now() + 25; !outcome && now() < end; usleep(100000))
        LOCK(&shot->mutex), outcome = shot->outcome, UNLOCK(&shot->mutex);
    ANSWER(outcome == EOWNERDEAD, outcome ? "the survivor got %d" : "the survivor is still at the barrier after 25 s", outcome);
}
