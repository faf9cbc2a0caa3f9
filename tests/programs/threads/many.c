/* Creates the given number of threads, has them all meet, and joins them. The time goes to stderr. */
#include "common.h"

static pthread_barrier_t barrier;

static void *meet(void *number) {
    pthread_barrier_wait(&barrier);
    return number;
}

int main(int argc, char **argv) {
    CHECK(argc == 2);
    long count = atol(argv[1]), sum = 0;
    pthread_t *threads = malloc(count * sizeof *threads);
    struct timespec begin = after_ms(CLOCK_MONOTONIC, 0);
    pthread_barrier_init(&barrier, NULL, count);
    for (long i = 0; i < count; i++) threads[i] = start(meet, (void *)i);
    for (long i = 0; i < count; i++) sum += (long)finish(threads[i]);
    struct timespec end = after_ms(CLOCK_MONOTONIC, 0);
    fprintf(stderr, "%.3f s\n", end.tv_sec - begin.tv_sec + (end.tv_nsec - begin.tv_nsec) / 1e9);
    printf("%ld\n", sum);
    return 0;
}
