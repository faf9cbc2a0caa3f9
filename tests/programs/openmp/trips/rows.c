/* Threads add to rows that lie among each other, and end one after another. Each that ends makes the others' copies stale. */
#include "trips.h"
#include <time.h>

enum { TRACES = 4096, SAMPLES = 100, PASSES = 3, PASS_NS = 30000000 };

static long used(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1000000000 + time.tv_nsec;
}

int main(void) {
    int threads = omp_get_max_threads();
    float *rows = calloc(TRACES * threads * SAMPLES, sizeof *rows);
#pragma omp parallel
    {
        int me = omp_get_thread_num();
        for (int pass = 0; pass < PASSES * (me + 1); pass++) {
            for (int trace = 0; trace < TRACES; trace++)
                for (int z = 0; z < SAMPLES; z++) rows[(trace * threads + me) * SAMPLES + z] += 1.1f + z;
            for (long end = used() + PASS_NS; used() < end;)
                for (int i = 0; i < 100000; i++) use(NULL);
        }
    }
    use(rows);
}
