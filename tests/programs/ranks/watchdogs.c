/* Three ranks end early, by a watchdog's `exit`. */
#include <lockclock.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void *watch(void *unused) {
    usleep(20000 + getpid() * 7919 % 40000);
    exit(0);
}

int main(void) {
    int rank = lockclock_rank(), is_watched = rank >= 3;
    long *steps = lockclock_region("steps", 65536);
    pthread_t watchdog;
    if (is_watched) pthread_create(&watchdog, NULL, watch, NULL);
    for (int step = 0; is_watched || step < 1500; step++) {
        steps[600 * rank] = step;
        lockclock_barrier();
    }
    if (rank == 0) puts("RIGHT the others have finished");
}
