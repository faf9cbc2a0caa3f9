/* Shots of a wave that never reaches most of its field. With the argument "main", it is main that clears the field before each. */
#include "trips.h"

enum { NX = 2048, NZ = 1024, SHOTS = 6, STEPS = 40 };

int main(int count, char **words) {
    float *u = malloc(NX * NZ * sizeof *u), *v = malloc(NX * NZ * sizeof *v), first = 0;
    for (int shot = 0; shot < SHOTS; shot++) {
#pragma omp parallel for if (shot == 0 || strcmp(words[1], "main"))
        for (int i = 0; i < NX * NZ; i++) u[i] = v[i] = 0;
        for (int step = 0; step < STEPS; step++) {
#pragma omp parallel for
            for (int i = NZ; i < (NX - 1) * NZ; i++) v[i] = 0.49f * (u[i - NZ] + u[i + NZ]) + (i / NZ == NX / 2);
#pragma omp parallel for
            for (int i = NZ; i < (NX - 1) * NZ; i++) u[i] = v[i];
        }
        if (shot == 0) first = u[(NX / 2 - 9) * NZ];
        CHECK(first > 0 && u[(NX / 2 - 9) * NZ] == first);
    }
}
