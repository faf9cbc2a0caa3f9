// Nothing is planted: equal threads share nothing, and meet rarely. Their work is sleep, which a busy machine does not slow.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { THREADS = 4, WORK_US = 500000 };
static int steps, naps = 1;  // A checkpoint's pause counts towards a nap, so with checkpoints those must be short.
static pthread_barrier_t barrier;

static void *work(void *is_first) {
    for (int step = 1; step <= steps; step++) {
        for (int nap = 0; nap < naps; nap++) usleep(WORK_US / naps);
        pthread_barrier_wait(&barrier);  // all the time
        if (is_first) fprintf(stderr, "step %d\n", step);
    }
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t threads[THREADS];
    steps = argc > 1 ? atoi(argv[1]) : 4;
    if (argc > 2) naps = atoi(argv[2]);
    pthread_barrier_init(&barrier, NULL, THREADS);
    for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, work, i ? NULL : &steps);
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
}
