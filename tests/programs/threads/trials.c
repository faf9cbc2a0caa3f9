/* Eight threads draw a number for every few microseconds of work, and some synchronise now and then. Together they draw the first so
 * many of the sequence. */
#include "common.h"

enum { THREADS = 8 };
static long trials;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static void *simulate(void *number) {
    long sum = 0;
    for (long trial = 1; trial <= trials + 997 * (long)number; trial++) {
        sum += rand();
        for (int step = 0; step < 5000; step++) __asm__ volatile("");
        if ((long)number % 3 == 0 && trial % 9000 == 0) pthread_mutex_lock(&lock), pthread_mutex_unlock(&lock);
    }
    return (void *)sum;
}

int main(int argc, char **argv) {
    pthread_t threads[THREADS];
    long sum = 0;
    trials = atol(argv[argc - 1]);
    for (long t = 0; t < THREADS; t++) threads[t] = start(simulate, (void *)t);
    for (int t = 0; t < THREADS; t++) sum += (long)finish(threads[t]);
    printf("%ld %d\n", sum, rand());
    return 0;
}
