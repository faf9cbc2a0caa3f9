/* Rank 0 holds a mutex until it gets a post. Rank 1 waits for that mutex, and its handler of SIGALRM posts. */
#include "common.h"

static struct { pthread_mutex_t lock; sem_t tick; } *shared;

static void post(int signal) { sem_post(&shared->tick); }

int main(int argc, char **argv) {
    int rank = lockclock_rank();
    shared = lockclock_region("shared", sizeof *shared);
    if (rank == 0) LOCK(&shared->lock);
    lockclock_barrier();
    if (rank == 0) {
        int result = sem_timedwait(&shared->tick, &(struct timespec){time(0) + 15});
        ANSWER(!result, "the post that was due after 2 s %s", result ? "had not come after 14 s" : "has come");
        UNLOCK(&shared->lock);
        return 0;
    }
    signal(SIGALRM, post);
    alarm(2);
    if (IS_CONTROL) while (pthread_mutex_trylock(&shared->lock)) usleep(10000);
    else LOCK(&shared->lock);
    UNLOCK(&shared->lock);
}
