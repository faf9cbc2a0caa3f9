/* A job record is filled under a queue's mutex, which has a condition variable and so publishes. The consumer then
 * moves it under the mutex of the results: it adds one to its count there, and looks through a large table.
 * A third thread reads the record under that second mutex. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
void lockclock_handles_deaths(void) __attribute__((weak));
enum { TABLE_BYTES = 32 << 20 };
static pthread_mutex_t queue = PTHREAD_MUTEX_INITIALIZER, results = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t ready = PTHREAD_COND_INITIALIZER;
static volatile long *record, *queued, *finished;
static volatile char *table;
static long seen;
static void *producer(void *unused) {
    sleep(1);
    pthread_mutex_lock(&queue);
    *record = 1000000, queued[0] = 1;
    pthread_cond_signal(&ready);
    pthread_mutex_unlock(&queue);
    sleep(6); /* it goes on with other work */
    return unused;
}
static void *consumer(void *unused) {
    pthread_mutex_lock(&queue);
    while (!queued[0]) pthread_cond_wait(&ready, &queue);
    pthread_mutex_unlock(&queue);
    pthread_mutex_lock(&results);
    ++*record;
    for (long at = 0; at < TABLE_BYTES; at += 4096) (void)table[at];
    finished[0] = 1;
    pthread_mutex_unlock(&results);
    sleep(5);
    return unused;
}
static void *reporter(void *unused) {
    for (; !seen; usleep(100000)) {
        pthread_mutex_lock(&results);
        if (finished[0]) seen = *record;
        pthread_mutex_unlock(&results);
    }
    return unused;
}
int main(void) {
    if (lockclock_handles_deaths) lockclock_handles_deaths();
    record = calloc(1, 1 << 20), queued = calloc(1, 1 << 20), finished = calloc(1, 1 << 20);
    table = memset(malloc(TABLE_BYTES), 1, TABLE_BYTES);
    void *(*routines[])(void *) = {producer, consumer, reporter};
    pthread_t threads[3];
    for (int i = 0; i < 3; i++) pthread_create(threads + i, NULL, routines[i], NULL);
    for (int i = 0; i < 3; i++) pthread_join(threads[i], NULL);
    printf("%ld\n", seen);
}
