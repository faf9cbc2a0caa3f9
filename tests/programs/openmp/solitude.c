/* Locks that `main` uses between regions, where they cost nothing, and holds on into one. */
#include <omp.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static sem_t units;
static long count;

static void *add_many(void *unused) {
    for (int i = 0; i < 50; i++) {
        pthread_mutex_lock(&mutex);
        count++;
        pthread_mutex_unlock(&mutex);
    }
    return unused;
}

int main(void) {
    sem_init(&units, 0, 0);
    for (int round = 0; round < 5; round++) {
        add_many(NULL);
        sem_post(&units);
        pthread_mutex_lock(&mutex);
        count *= 2;
        int busy = 0, taken = 0;
#pragma omp parallel reduction(+ : busy, taken)
        {
            busy = pthread_mutex_trylock(&mutex) != 0;
            taken = sem_trywait(&units) == 0;
#pragma omp barrier
            if (omp_get_thread_num() == 0) count++, pthread_mutex_unlock(&mutex);
            add_many(NULL);
        }
        printf("%ld, %d found it busy, %d took a unit\n", count, busy, taken);
    }

    /* A thread that outlives the region in which another made it. */
    pthread_t thread;
#pragma omp parallel
    if (omp_get_thread_num() == 1) pthread_create(&thread, NULL, add_many, NULL);
    add_many(NULL);
    pthread_join(thread, NULL);
    printf("%ld\n", count);
}
