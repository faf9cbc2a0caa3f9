/* A wave whose front moves, in slabs, twice. With the argument "main", it is main that clears the fields for the second run. */
#include "trips.h"

enum { NX = 850, NZ = 325, STEPS = 100 };

int main(int count, char **words) {
    double *u = malloc(NX * NZ * sizeof *u), *v = malloc(NX * NZ * sizeof *v), sums[2] = {0};
    for (int run = 0; run < 2; run++) {
#pragma omp parallel for if (run == 0 || strcmp(words[1], "main"))
        for (int i = 0; i < NX * NZ; i++) u[i] = v[i] = 0;
        for (int step = 0; step < STEPS; step++) {
            double front = (double)NX * NZ * step / STEPS;
#pragma omp parallel for
            for (int i = NZ; i < (NX - 1) * NZ; i++)
                v[i] = 0.49 * (u[i - NZ] + u[i + NZ]) + (i > 0.6 * NX * NZ - front && i < 0.7 * NX * NZ + front ? 0.01 * step : 0);
#pragma omp parallel for
            for (int i = NZ; i < (NX - 1) * NZ; i++) u[i] = 0.49 * (v[i - 1] + v[i + 1]);
        }
        for (int x = 0; x < NX; x += 100) sums[run] += u[x * NZ];
    }
    CHECK(sums[0] > 0 && sums[0] == sums[1]);
}
