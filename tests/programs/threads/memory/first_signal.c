/* A thread fills a record under a queue's mutex and signals, so that the unlock publishes. It then moves the record
 * under a second mutex, and adds one. Another thread reads it under that. With an argument, it has signalled before. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static pthread_mutex_t queue = PTHREAD_MUTEX_INITIALIZER, results = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t ready = PTHREAD_COND_INITIALIZER;
static volatile long *record, *finished;
static long seen;
static void announce(long value) {
    pthread_mutex_lock(&queue);
    *record = value;
    pthread_cond_signal(&ready);
    pthread_mutex_unlock(&queue);
}
static void *producer(void *has_signalled) {
    if (has_signalled) announce(0);
    announce(1000000);
    pthread_mutex_lock(&results);
    ++*record, *finished = 1;
    pthread_mutex_unlock(&results);
    sleep(3); /* it goes on with other work */
    return NULL;
}
static void *reporter(void *unused) {
    for (; !seen; usleep(100000)) {
        pthread_mutex_lock(&results);
        if (*finished) seen = *record;
        pthread_mutex_unlock(&results);
    }
    return unused;
}
int main(int argc, char **argv) {
    record = calloc(1, 1 << 20), finished = calloc(1, 1 << 20);
    pthread_t threads[2];
    pthread_create(threads, NULL, reporter, NULL), pthread_create(threads + 1, NULL, producer, argc > 1 ? argv : NULL);
    pthread_join(threads[0], NULL), pthread_join(threads[1], NULL);
    printf("%ld\n", seen);
}
