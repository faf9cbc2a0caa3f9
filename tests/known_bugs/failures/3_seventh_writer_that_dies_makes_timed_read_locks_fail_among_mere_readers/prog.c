/* Rank 0 has a write lock. Ranks from 3 on die while they wait for it. Then ranks 0 to 2 only read. */
#include "common.h"

int main(void) {
    struct { pthread_rwlock_t lock; int failures[3]; } *shared = lockclock_region("shared", sizeof *shared);
    int me = lockclock_rank();
    lockclock_handles_deaths();
    if (me == 0) pthread_rwlock_wrlock(&shared->lock);
    lockclock_barrier();
    if (me >= 3) {
        alarm(3);
        pthread_rwlock_wrlock(&shared->lock);
    }
    NEED(lockclock_barrier() == EOWNERDEAD);
    if (me == 0) pthread_rwlock_unlock(&shared->lock);
    lockclock_barrier();
    int failures = 0;
    for (int i = 0; i < 300; i++) {
        if (pthread_rwlock_timedrdlock(&shared->lock, &(struct timespec){0})) failures++;
        else pthread_rwlock_unlock(&shared->lock);
    }
    shared->failures[me] = failures;
    lockclock_barrier();
    failures = shared->failures[0] + shared->failures[1] + shared->failures[2];
    if (me == 0) ANSWER(!failures, "%d of 900 read locks timed out, with no writer", failures);
}
