/* A thread that has nothing to do with the barrier dies. Then `main` meets a thread that paces its steps by timed waits, or in the control by sleeps. */
#include "common.h"

enum { STEPS = 30, PACE_MS = 500 };
MUTEX(mutex);
static pthread_cond_t cancelled = PTHREAD_COND_INITIALIZER;
static pthread_barrier_t barrier;
static long steps;

static void *victim(void *unused) { die(); }

static void pace(void) {
    struct timespec until;
    clock_gettime(CLOCK_REALTIME, &until);
    until.tv_nsec += PACE_MS * 1000000;
    until.tv_sec += until.tv_nsec / 1000000000, until.tv_nsec %= 1000000000;
    pthread_cond_timedwait(&cancelled, &mutex, &until);
}

static void *work(void *unused) {
    for (int step = 0; step < STEPS; step++) {
        compute(20);
        LOCK(&mutex), steps++;
        if (control) usleep(PACE_MS * 1000);
        else pace();
        UNLOCK(&mutex);
    }
    pthread_barrier_wait(&barrier);
    return NULL;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    lockclock_handles_deaths();
    pthread_barrier_init(&barrier, NULL, 2);
    spawn(work, 0);
    join(spawn(victim, 0));
    int result = pthread_barrier_wait(&barrier);
    LOCK(&mutex);
    ANSWER(result <= 0 && steps == STEPS, "the barrier gave %d after %ld of %d steps", result, steps, STEPS);
    UNLOCK(&mutex);
}
