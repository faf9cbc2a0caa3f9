/* A mutex guards a counter in one phase, beside unlocked work, and meets a condition variable only in the next. */
#include "common.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t cond = PTHREAD_COND_INITIALIZER;
static pthread_barrier_t barrier;
static volatile long results[TEAM], counted, done;

static void *work(void *number) {
    results[(long)number] = 1;
    pthread_mutex_lock(&mutex);
    counted++;
    pthread_mutex_unlock(&mutex);
    pthread_barrier_wait(&barrier);

    pthread_mutex_lock(&mutex);
    if (++done == TEAM) pthread_cond_broadcast(&cond);
    while (done < TEAM) pthread_cond_wait(&cond, &mutex);
    pthread_mutex_unlock(&mutex);
    return NULL;
}

int main(void) {
    pthread_barrier_init(&barrier, NULL, TEAM);
    team(work);
    printf("%ld\n", counted);
    return 0;
}
