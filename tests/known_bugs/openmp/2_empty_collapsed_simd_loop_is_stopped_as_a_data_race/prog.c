// Damps the margins of a grid in each step. The margin at the free surface has no rows.
#include <stdio.h>
#include <stdlib.h>

static float grid[100][100];

__attribute__((noipa)) static void damp(long rows, long columns) {
    long i, j;
#pragma omp parallel for simd collapse(2) schedule(dynamic)
    for (j = 0; j < rows; j++)
        for (i = 0; i < columns; i++) grid[j][i] += 1;
}

int main(int argc, char **argv) {
    for (int step = 0; step < 200; step++) {
        damp(100, 3);
        damp(atol(argv[1]), 100);
    }
    printf("%s %g\n", grid[99][0] == 200 ? "RIGHT" : "WRONG", grid[99][0]);
}
