/* Four threads draw a number for every few milliseconds of work. Together they draw the first so many of the sequence. */
#include "common.h"

enum { THREADS = 4, DRAWS = 150 };
static long sums[THREADS];

static void *draw(void *number) {
    for (int i = 0; i < DRAWS; i++) sums[(long)number] += rand(), usleep(10000);
    return NULL;
}

int main(void) {
    pthread_t threads[THREADS];
    for (long t = 0; t < THREADS; t++) threads[t] = start(draw, (void *)t);
    for (int t = 0; t < THREADS; t++) finish(threads[t]);
    printf("%ld %d\n", sums[0] + sums[1] + sums[2] + sums[3], rand());
    return 0;
}
