// A Kirchhoff migration of synthetic shots, which each program here deals out and stacks in its own way.
// Samples are whole numbers, so the digest depends on no order. The arguments are: shots, the image's width, threads.
#include <math.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

enum { DEPTH = 256, RECEIVERS = 96, SAMPLES = 1024, APERTURE = 384, GATHER = RECEIVERS * SAMPLES };

static inline void record(int32_t *gather, long shot) {
    for (long i = 0; i < GATHER; i++) gather[i] = (shot * 7919 + i * 104729) % 201 - 100;
}

static inline long first_column(long shot, long width) { return shot * 997 % (width - APERTURE + 1); }

// Overwrites the APERTURE columns of `part`.
static inline void migrate(const int32_t *gather, int32_t *part) {
    for (int x = 0; x < APERTURE; x++)
        for (int z = 0; z < DEPTH; z++) {
            int32_t sum = 0, down = (int)sqrtf((x - APERTURE / 2) * (x - APERTURE / 2) + z * z);
            for (int r = 0; r < RECEIVERS; r++) sum += gather[r * SAMPLES + down + (int)sqrtf((x - 4 * r) * (x - 4 * r) + z * z)];
            part[x * DEPTH + z] = sum;
        }
}

static inline void print_digest(const int32_t *image, long width) {
    long digest = 0;
    for (long i = 0; i < width * DEPTH; i++) digest += image[i] * (i % 1009);
    printf("%ld\n", digest);
}
