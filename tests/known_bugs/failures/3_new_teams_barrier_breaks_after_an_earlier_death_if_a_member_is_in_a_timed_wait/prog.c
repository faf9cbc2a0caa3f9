/* A thread dies and is joined. Only then are a barrier and its two threads made. One of those spends ten seconds in a timed wait, stores a result and arrives.
 * In the control it sleeps instead. */
#include "common.h"

static pthread_barrier_t barrier;
static long result;

static void *dying(void *unused) { die(); }

static void *slow(void *unused) {
    MUTEX(mutex);
    static pthread_cond_t cancelled = PTHREAD_COND_INITIALIZER;
    struct timespec until = {time(0) + 10};
    LOCK(&mutex);
    if (control) sleep(10);
    while (pthread_cond_timedwait(&cancelled, &mutex, &until) != ETIMEDOUT) {}
    UNLOCK(&mutex);
    result = 42;
    pthread_barrier_wait(&barrier);
    return 0;
}

static void *quick(void *unused) {
    int outcome = pthread_barrier_wait(&barrier);
    ANSWER(outcome <= 0 && result == 42, "the barrier gave %d, and the result is %ld", outcome, result);
    return 0;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    lockclock_handles_deaths();
    NEED(pthread_join(spawn(dying, 0), 0) == EOWNERDEAD);
    pthread_barrier_init(&barrier, 0, 2);
    pthread_t first = spawn(slow, 0), second = spawn(quick, 0);
    join(first), join(second);
}
