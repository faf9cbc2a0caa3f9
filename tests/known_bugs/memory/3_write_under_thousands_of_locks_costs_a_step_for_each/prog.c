/* One thread takes the mutex of each of so many records in turn, adds to the record, and unlocks them all at the end.
 * With a second argument it only reads. It prints the nanoseconds of its processor's time for each lock. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static struct record { pthread_mutex_t mutex; long value[3]; } *table;
static long records, only_reads;

static void *update(void *unused) {
    long sum = 0;
    for (long i = 0; i < records; i++) {
        pthread_mutex_lock(&table[i].mutex);
        sum += only_reads ? table[i].value[0] + 1 : ++table[i].value[0];
    }
    for (long i = 0; i < records; i++) pthread_mutex_unlock(&table[i].mutex);
    struct timespec spent;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &spent);
    printf("%s %ld\n", sum == records ? "RIGHT" : "WRONG", (spent.tv_sec * 1000000000 + spent.tv_nsec) / records);
    return unused;
}

int main(int count, char **arguments) {
    records = atol(arguments[1]), only_reads = count > 2;
    table = calloc(records, sizeof *table);
    pthread_t thread;
    pthread_create(&thread, NULL, update, NULL);
    pthread_join(thread, NULL);
}
