// Each thread fills a slab of its own, and then rewrites a part of it in each step: a large job for checkpoints to keep.
#include "common.h"
#include <unistd.h>

static long threads = 4, megabytes = 1024, steps = 30, percent = 1, rest_ms = 1000;
static uint64_t **slabs;
static pthread_barrier_t barrier;

static void *work(void *number) {
    long me = (long)number, words = (megabytes << 17) / threads, part = words * percent / 100;
    uint64_t *slab = slabs[me], expected = 0, sum = 0;
    for (long i = 0; i < words; i++) expected += slab[i] = hash(me * words + i);
    for (long step = 0; step < steps; step++) {
        for (long i = step * part; i < (step + 1) * part; i++) slab[i % words] += step + 1, expected += step + 1;
        usleep(rest_ms * 1000);
        pthread_barrier_wait(&barrier);
    }
    for (long i = 0; i < words; i++) sum += slab[i];
    require(sum == expected, "a thread found a wrong slab");
    return NULL;
}

int main(int argc, char **argv) {
    parse(argc, argv, (Option[]){{"--threads", &threads}, {"--megabytes", &megabytes}, {"--steps", &steps},
        {"--percent", &percent}, {"--rest-ms", &rest_ms}, {NULL, NULL}});
    double start = now();
    slabs = zeroed(threads, sizeof *slabs);
    for (long i = 0; i < threads; i++) slabs[i] = zeroed((megabytes << 17) / threads, sizeof **slabs);
    pthread_barrier_init(&barrier, NULL, threads);
    run_threads(threads, work);
    printf("{\"ok\":true,\"seconds\":%.2f}\n", now() - start);
}
