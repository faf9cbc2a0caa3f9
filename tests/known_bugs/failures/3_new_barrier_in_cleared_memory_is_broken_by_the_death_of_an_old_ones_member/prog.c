/* A team's structure serves ranks 0 and 1, and then ranks 2 and 3. Rank 1 dies after that. */
#include "common.h"

int main(int argc, char **argv) {
    struct { pthread_barrier_t barrier; long slab[512]; } *team = lockclock_region("team", sizeof *team);
    int me = lockclock_rank();
    lockclock_handles_deaths();
    if (me == 0) pthread_barrier_init(&team->barrier, 0, 2);
    lockclock_barrier();
    if (me < 2) pthread_barrier_wait(&team->barrier);
    lockclock_barrier();
    if (me == 0) {
        pthread_barrier_destroy(&team->barrier);
        if (!IS_CONTROL) memset(team, 0, sizeof *team);
        pthread_barrier_init(&team->barrier, 0, 2);
    }
    lockclock_barrier();
    if (me == 1) die();
    NEED(lockclock_barrier() == EOWNERDEAD);
    if (me == 0) return 0;

    for (double end = now() + 2; me == 3 && !cued("passed") && now() < end;) usleep(5000);
    if (me == 3) team->slab[0] = 1;
    int outcome = pthread_barrier_wait(&team->barrier);
    if (me == 2) ANSWER(outcome != EOWNERDEAD && team->slab[0] == 1, "the barrier gives %d, and the other member's slab has %ld", outcome, team->slab[0]);
    cue("passed");
}
