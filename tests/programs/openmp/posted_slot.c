// Thread 0 keeps a histogram in a block of its own, and all threads count there under `critical`.
#include <omp.h>
#include <stdio.h>
#include <unistd.h>

enum { SHOTS = 100 };
static long done, *histogram;

__attribute__((noipa)) static void prepare(long *scratch) { scratch[0] = 0; }

// It stands for reading a shot.
__attribute__((noipa)) static long next_count(void) {
    usleep(1000);
    return 1;
}

__attribute__((noipa)) static void help(long *bins) {
    for (int shot = 0; shot < SHOTS; shot++) {
        long count = next_count();
#pragma omp critical
        bins[3] += count, done++;
    }
}

int main(void) {
    long counted = 0;
#pragma omp parallel num_threads(3)
    if (omp_get_thread_num() == 0) {
        {
            long scratch[64];
            prepare(scratch);
        }
        long bins[32] = {0};
        histogram = bins;
#pragma omp barrier
        for (int shot = 0; shot < SHOTS; shot++) {
            long count = next_count();
#pragma omp critical
            bins[3] += count, done++;
        }
#pragma omp barrier
        counted = bins[3];
    } else {
#pragma omp barrier
        help(histogram);
#pragma omp barrier
    }
    printf("%s the bin has %ld of %ld counts\n", counted == done ? "RIGHT" : "WRONG", counted, done);
}
