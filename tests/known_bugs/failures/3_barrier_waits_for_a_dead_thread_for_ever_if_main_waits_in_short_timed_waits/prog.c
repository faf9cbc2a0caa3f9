/* One thread of a team is killed before it arrives. `main` waits for the others, and looks at the time now and then. */
#include "common.h"

MUTEX(lock);
static pthread_cond_t progress = PTHREAD_COND_INITIALIZER;
static pthread_barrier_t halfway;
static int finished;

static void *work(void *is_killed) {
    if (is_killed) die();
    NEED(pthread_barrier_wait(&halfway) == EOWNERDEAD);
    LOCK(&lock);
    finished++;
    pthread_cond_signal(&progress);
    UNLOCK(&lock);
    return 0;
}

int main(int argc, char **argv) {
    lockclock_handles_deaths();
    pthread_barrier_init(&halfway, 0, 3);
    pthread_t team[3];
    for (int i = 0; i < 3; i++) team[i] = spawn(work, i == 0);
    NEED(pthread_join(team[0], 0) == EOWNERDEAD);
    LOCK(&lock);
    for (double end = now() + 25; finished < 2 && now() < end;) {
        struct timespec soon;
        clock_gettime(CLOCK_REALTIME, &soon);
        long nanoseconds = soon.tv_nsec + (IS_CONTROL ? 10000000000 : 500000000);
        pthread_cond_timedwait(&progress, &lock, &(struct timespec){soon.tv_sec + nanoseconds / 1000000000, nanoseconds % 1000000000});
    }
    ANSWER(finished == 2, "%d of 2 survivors have left the barrier within 25 s of the death", finished);
    UNLOCK(&lock);
}
