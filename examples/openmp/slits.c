// Waves pass through two slits, and the program draws where they are loud. It is plain OpenMP:
//
//     lockclock cc -O3 -fopenmp slits.c -lm && lockclock run --nodes 4 -- ./a.out [CELLS]
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

enum { COLUMNS = 96, ROWS = 24 };

int main(int count, char **arguments) {
    const int n = count > 1 ? atoi(arguments[1]) : 480, wall = n / 6, steps = 7 * n / 4;
    const float wavelength = n / 20.0f, courant = 0.6f;
    if (n < COLUMNS) return fprintf(stderr, "the side must be at least %d cells\n", COLUMNS), 2;
    // Pages that are still untouched go to the machine that first writes them.
    float(*now)[n] = calloc(n, sizeof *now), (*then)[n] = calloc(n, sizeof *then), (*loudness)[n] = calloc(n, sizeof *now);

    for (int step = 0; step < steps; step++) {
        const float source = sinf(2 * M_PI * courant * step / wavelength);
#pragma omp parallel for
        for (int y = 1; y < n - 1; y++) {
            for (int x = 1; x < n - 1; x++) {
                float curvature = now[y - 1][x] + now[y + 1][x] + now[y][x - 1] + now[y][x + 1] - 4 * now[y][x];
                then[y][x] = 2 * now[y][x] - then[y][x] + courant * courant * curvature;
                loudness[y][x] += now[y][x] * now[y][x];
            }
            then[y][1] = source;
            if (fabsf(abs(y - n / 2) - 1.5f * wavelength) > wavelength / 3) then[y][wall] = 0;
        }
        float(*next)[n] = then;
        then = now, now = next;
    }

    for (int row = 0; row < ROWS; row++) {
        for (int column = 0; column < COLUMNS; column++) {
            int y = (2 * row + 1) * n / (2 * ROWS), x = column * n / COLUMNS;
            // Distance and the late arrival of the waves are made up for, so that the far side shows.
            float level = x <= wall ? 0 : sqrtf(loudness[y][x] / (steps - x / courant) * (x - wall) / wavelength);
            putchar(column == COLUMNS / 6 && !loudness[y][wall] ? '|' : " .:-=+*#%@"[(int)fminf(9, 9 * level)]);
        }
        putchar('\n');
    }
}
