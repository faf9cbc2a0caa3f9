/* Rank 1 exits while it waits at a barrier, which rank 0 passes later. */
#include "../../harness/gate.h"
#include <lockclock.h>

static void end(int number) { exit(0); }

int main(void) {
    pthread_barrier_t *barrier = lockclock_region("barrier", sizeof *barrier);
    int *mark = lockclock_region("mark", sizeof *mark);
    if (lockclock_rank() == 0) pthread_barrier_init(barrier, NULL, 2);
    lockclock_barrier();
    if (lockclock_rank() == 1) {
        *mark = 7;
        signal(SIGALRM, end), alarm(1);
    } else {
        while (lockclock_alive(1)) usleep(10000);
        gate("pass");
    }
    pthread_barrier_wait(barrier);
    gate("finish");
    printf("%d\n", *mark);
}
