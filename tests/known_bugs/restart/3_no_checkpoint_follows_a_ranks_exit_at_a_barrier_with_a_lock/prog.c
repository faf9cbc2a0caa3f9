/* Rank 1 exits while it waits at a barrier with a lock, or with an argument after that. */
#include "gate.h"
#include <lockclock.h>

static void end(int number) { exit(0); }

int main(int count, char **words) {
    pthread_barrier_t *barrier = lockclock_region("barrier", sizeof *barrier);
    int rank = lockclock_rank();
    if (rank == 0) pthread_barrier_init(barrier, NULL, 2);
    lockclock_barrier();
    if (count == 1 && rank == 1) pthread_mutex_lock(lockclock_region("lock", sizeof(pthread_mutex_t)));
    if (count == 1 && rank == 1) signal(SIGALRM, end), alarm(1);
    while (count == 1 && rank == 0 && lockclock_alive(1)) usleep(10000);
    pthread_barrier_wait(barrier);
    if (rank == 0) gate("one");
}
