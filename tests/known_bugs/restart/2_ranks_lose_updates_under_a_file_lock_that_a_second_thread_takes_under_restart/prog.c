/* Ranks count in a region under `flock`. A short-lived second thread takes and gives up the lock for the first. In the control the first does that itself. */
#include "common.h"
#include <sys/file.h>
enum { TURNS = 50 };
static int file;
static void *operate(void *operation) { NEED(!flock(file, (long)operation)); return 0; }
static void request(long operation) { control ? operate((void *)operation) : (void *)join(spawn(operate, operation)); }
int main(int argc, char **argv) {
    control = IS_CONTROL;
    volatile long *count = lockclock_region("count", sizeof *count);
    lockclock_barrier();
    file = open("lock", O_RDWR | O_CREAT, 0600);
    for (int i = 0; i < TURNS; i++, usleep(300)) request(LOCK_EX), ++*count, request(LOCK_UN);
    lockclock_barrier();
    if (lockclock_rank() == 0) ANSWER(*count == TURNS * lockclock_ranks(), "the count is %ld of %d", *count, TURNS * lockclock_ranks());
}
