/* Ranks count in a region under lockf, and unlock by closing a duplicate. In the control they close the descriptor itself. */
#include "common.h"
enum { TURNS = 30 };

int main(int argc, char **argv) {
    volatile long *count = lockclock_region("count", sizeof *count);
    lockclock_barrier();
    for (int i = 0; i < TURNS; i++) {
        int file = open("lock", O_RDWR | O_CREAT, 0600), duplicate = dup(file);
        NEED(!lockf(file, F_LOCK, 0));
        ++*count;
        close(IS_CONTROL ? file : duplicate);
        usleep(10000);
        close(IS_CONTROL ? duplicate : file);
    }
    lockclock_barrier();
    if (lockclock_rank() == 0) ANSWER(*count == TURNS * lockclock_ranks(), "the count is %ld of 90", *count);
}
