/* Ranks count in a region, under a lock of the kernel's. */
#include "common.h"
enum { TURNS = 100 };
int main(int argc, char **argv) {
    volatile long *count = lockclock_region("count", sizeof *count);
    int file = open("lock", O_RDWR | O_CREAT, 0600);
    sem_t *turn = sem_open(argv[2], O_CREAT, 0600, 1);
    lockclock_barrier();
    sem_unlink(argv[2]);
    for (int i = 0; i < TURNS; i++, usleep(300)) {
        NEED(!(IS_CONTROL ? sem_wait(turn) : lockf(file, F_LOCK, 0)));
        ++*count;
        NEED(!(IS_CONTROL ? sem_post(turn) : lockf(file, F_ULOCK, 0)));
    }
    lockclock_barrier();
    if (lockclock_rank() == 0) ANSWER(*count == TURNS * lockclock_ranks(), "the count is %ld", *count);
}
