/* Eight threads add their numbers to one total. It is the first program of docs/reference/THREADS.md. */
#include <pthread.h>
#include <stdio.h>

pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
long total;

void *add(void *amount) {
    pthread_mutex_lock(&mutex);
    total += (long)amount;
    pthread_mutex_unlock(&mutex);
    return NULL;
}

int main(void) {
    pthread_t threads[8];
    for (long i = 0; i < 8; i++) pthread_create(&threads[i], NULL, add, (void *)i);
    for (long i = 0; i < 8; i++) pthread_join(threads[i], NULL);
    printf("%ld\n", total);
}
