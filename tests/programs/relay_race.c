// Threads that pass slabs of numbers round a ring, step by step, and count under one lock. Each step rests, so that
// hundreds of machines fit on one. It prints a digest of all, which depends on no timing.
//
//   relay_race THREADS STEPS REST_MS [FILE]
//
// With FILE, the last step begins only once that is there.
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { WORDS = 8192 };

static long threads, steps, rest_ms;
static const char *cue;
static uint64_t (*slabs)[2][WORDS], count;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_barrier_t barrier;

static void *work(void *argument) {
    long me = (long)argument;
    for (long step = 0; step < steps; step++) {
        const uint64_t *from = slabs[(me + 1) % threads][step % 2];
        uint64_t *to = slabs[me][(step + 1) % 2];
        for (long i = 0; i < WORDS; i++) to[i] = from[i] * 6364136223846793005u + me + i + step;
        if (step % threads == me) {
            pthread_mutex_lock(&lock);
            count += to[0];
            pthread_mutex_unlock(&lock);
        }
        usleep(rest_ms * 1000);
        while (me == 0 && cue && step == steps - 1 && access(cue, F_OK)) usleep(50000);
        pthread_barrier_wait(&barrier);
    }
    return NULL;
}

int main(int argc, char **argv) {
    threads = atol(argv[1]), steps = atol(argv[2]), rest_ms = atol(argv[3]), cue = argc > 4 ? argv[4] : NULL;
    slabs = calloc(threads, sizeof *slabs);
    pthread_t *all = calloc(threads, sizeof *all);
    pthread_barrier_init(&barrier, NULL, threads);
    for (long i = 1; i < threads; i++) pthread_create(&all[i], NULL, work, (void *)i);
    work(0);
    for (long i = 1; i < threads; i++) pthread_join(all[i], NULL);
    uint64_t digest = count;
    for (long i = 0; i < threads; i++)
        for (long j = 0; j < WORDS; j++) digest = digest * 31 + slabs[i][steps % 2][j];
    printf("digest %016lx\n", digest);
}
