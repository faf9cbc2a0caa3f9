/* Three ranks end early: by a watchdog's `exit`, or in the control between two barriers. */
#include <lockclock.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void *watch(void *unused) {
    usleep(20000 + getpid() * 7919 % 40000);
    exit(0);
}

int main(int argc, char **argv) {
    int rank = lockclock_rank(), is_watched = rank >= 3 && argv[1][0] != 'c';
    long *steps = lockclock_region("steps", 65536);
    pthread_t watchdog;
    if (is_watched) pthread_create(&watchdog, NULL, watch, NULL);
    for (int step = 0; is_watched || step < (rank < 3 ? 1500 : 100 * rank); step++) {
        steps[600 * rank] = step;
        lockclock_barrier();
    }
    if (rank == 0) puts("RIGHT the others have finished");
}
