/* What a generated solver uses in place of OpenMP, if it is written with POSIX threads. It defines THREADS and HAND_MADE. */
#include <pthread.h>

static pthread_barrier_t barrier;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER, gate = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t opened = PTHREAD_COND_INITIALIZER;
static long arrivals;

static void meet(void) {
    if (!HAND_MADE) {
        pthread_barrier_wait(&barrier);
        return;
    }
    pthread_mutex_lock(&gate);
    long enough = (arrivals++ / THREADS + 1) * THREADS;
    pthread_cond_broadcast(&opened);
    while (arrivals < enough) pthread_cond_wait(&opened, &gate);
    pthread_mutex_unlock(&gate);
}

/* Runs `work` in every thread, of which `main` may be the first. */
static void run_team(void *(*work)(void *), int main_works) {
    pthread_t threads[THREADS];
    pthread_barrier_init(&barrier, NULL, THREADS);
    for (long i = main_works; i < THREADS; i++) pthread_create(&threads[i], NULL, work, (void *)i);
    if (main_works) work(0);
    for (long i = main_works; i < THREADS; i++) pthread_join(threads[i], NULL);
}
