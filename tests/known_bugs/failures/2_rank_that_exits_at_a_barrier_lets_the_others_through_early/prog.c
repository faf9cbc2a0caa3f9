/* Rank 0 exits with 0 while it waits at a barrier. Rank 1 then comes to it, and rank 2, which has a result to store, comes last.
 * usage: prog trigger|control thread|handler */
#include "common.h"

static struct { pthread_mutex_t lock; int result; } *shared;

static void end(int signal) { _exit(0); }
static void *watchdog(void *unused) { sleep(2); exit(0); }

int main(int argc, char **argv) {
    int rank = lockclock_rank();
    shared = lockclock_region("shared", sizeof *shared);
    lockclock_barrier();
    if (rank == 0) {
        if (!strcmp(argv[2], "thread")) spawn(watchdog, 0);
        else signal(SIGALRM, end), alarm(2);
        while (IS_CONTROL) pause();
    } else {
        while (lockclock_alive(0)) usleep(10000);
    }
    if (rank == 2) {
        for (double until = now() + 5; now() < until && !cued("passed");) usleep(10000);
        LOCK(&shared->lock);
        shared->result = 42;
        UNLOCK(&shared->lock);
    }
    int error = lockclock_barrier();
    if (rank == 1) {
        ANSWER(shared->result == 42, "the barrier gave %d, and rank 2's result after it is %d", error, shared->result);
        cue("passed");
    }
}
