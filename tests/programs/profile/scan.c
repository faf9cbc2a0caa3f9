// Planted: `main` reads the whole field after each step.
#include <stdlib.h>

enum { CELLS = 1 << 21, STEPS = 12 };

int main(void) {
    float *field = malloc(CELLS * sizeof *field);
    double sum = 0;
    for (int step = 0; step < STEPS; step++) {
#pragma omp parallel for
        for (int i = 0; i < CELLS; i++) field[i] = 1.37f * (i + 1) * (step + 1);
        for (int i = 0; i < CELLS; i++) sum += field[i];  // planted
    }
    return sum == 0;
}
