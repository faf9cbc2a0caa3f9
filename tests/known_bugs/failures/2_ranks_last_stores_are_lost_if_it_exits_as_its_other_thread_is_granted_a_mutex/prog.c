/* Each rank has a thread that counts its beats under a mutex. Its `main` stores a result and returns. */
#include "common.h"

static struct { pthread_mutex_t mutex; long beats; } *progress;

static void *beat(void *unused) {
    do {
        LOCK(&progress->mutex);
        progress->beats++;
        UNLOCK(&progress->mutex);
        usleep(100);
    } while (!control);
    return 0;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    int me = lockclock_rank(), lost = 0;
    progress = lockclock_region("progress", sizeof *progress);
    long *results = lockclock_region("results", lockclock_ranks() * sizeof *results);
    if (me > 0) {
        spawn(beat, 0);
        usleep(200000 + me * 10000);
        results[me] = 42;
        return 0;
    }
    NEED(!lockclock_barrier());
    for (int rank = 1; rank < lockclock_ranks(); rank++) lost += results[rank] != 42;
    ANSWER(!lost, "%d results are lost", lost);
}
