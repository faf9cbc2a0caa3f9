// Planted: a stencil's planes are dealt round the threads, so that each plane's neighbours are on other machines.
#include <stdlib.h>

enum { PLANES = 64, CELLS = 16384, STEPS = 12 };

int main(void) {
    float(*u)[PLANES][CELLS] = calloc(2, sizeof *u);
    for (int step = 0; step < STEPS; step++) {
        float(*old)[CELLS] = u[step % 2], (*next)[CELLS] = u[1 - step % 2];
#pragma omp parallel for schedule(static, 1)  // planted
        for (int z = 2; z < PLANES - 2; z++)
            for (int i = 0; i < CELLS; i++)
                next[z][i] = (old[z - 2][i] + old[z - 1][i] + old[z + 1][i] + old[z + 2][i]) / 4.1f + 1.37f * i;
    }
    return u[0][PLANES / 2][1] == 0;
}
