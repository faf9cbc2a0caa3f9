/* Two threads take turns to add to narrow rows that lie among each other. So each finds its pages as the other has left them. */
#include "trips.h"

enum { TRACES = 1000, SAMPLES = 100, PLACES = 64, PASSES = 16 };

int main(void) {
    float *rows = calloc(TRACES * PLACES * SAMPLES, sizeof *rows);
#pragma omp parallel num_threads(2)
    for (int pass = 0, me = omp_get_thread_num(); pass < PASSES; pass++) {
        for (int trace = 0; trace < TRACES && pass % 2 == me; trace++)
            for (int z = 0; z < SAMPLES; z++) rows[(trace * PLACES + me) * SAMPLES + z] += 1 + z;
#pragma omp barrier
    }
    for (int i = 0; i < TRACES * PLACES * SAMPLES; i++)
        CHECK(rows[i] == (i / SAMPLES % PLACES < 2) * PASSES / 2 * (1 + i % SAMPLES));
}
