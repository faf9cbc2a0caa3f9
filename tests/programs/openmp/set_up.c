/* `main` fills one large array and clears another, and then the team rewrites both. */
#include "common.h"

enum { CELLS = 16 << 20, STEPS = 4 };

int main(void) {
    long *model = malloc(CELLS * sizeof *model), *field = malloc(CELLS * sizeof *field), sum = 0;
    for (long i = 0; i < CELLS; i++) model[i] = i * i;
    for (long i = 0; i < CELLS; i++) ((volatile long *)field)[i] = 0;
    for (int step = 0; step < STEPS; step++) {
#pragma omp parallel for reduction(+ : sum)
        for (long i = 0; i < CELLS; i += 64) {
            field[i] += model[i] % 1009 + step;
            model[i] ^= field[i];
            sum += field[i] + model[i + 1] % 7;
        }
    }
    printf("%ld\n", sum);
}
