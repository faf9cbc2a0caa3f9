/* Every rank but 0 stores its result and returns from `main`, while a second thread of its own goes on counting under a mutex.
 * In the control that thread is joined first. */
#include "common.h"

static struct { pthread_mutex_t mutex; long beats, gap[1000], results[64]; } *work;
static _Atomic int is_done;

static void *count(void *unused) {
    while (!is_done) LOCK(&work->mutex), work->beats++, UNLOCK(&work->mutex);
    return 0;
}

int main(int argc, char **argv) {
    work = lockclock_region("work", sizeof *work);
    int rank = lockclock_rank(), found = 0;
    lockclock_barrier();
    if (rank) {
        pthread_t other = spawn(count, 0);
        usleep(20000 * rank);
        if (IS_CONTROL) is_done = 1, join(other);
        work->results[rank] = 1;
        return 0;
    }
    NEED(!lockclock_barrier());
    for (int other = 1; other < lockclock_ranks(); other++) found += work->results[other];
    ANSWER(found == lockclock_ranks() - 1, "%d of %d results are there", found, lockclock_ranks() - 1);
}
