// Damps two margins of a trace in each step. That at the free surface has no samples.
#include <stdio.h>
#include <stdlib.h>

static float trace[1000];

__attribute__((noipa)) static void damp(int first, int end) {
    int i;
#pragma omp parallel for simd
    for (i = first; i < end; i++) trace[i] += 1;
}

int main(int argc, char **argv) {
    for (int step = 0; step < 200; step++) {
        damp(900, 1000);
        damp(0, atoi(argv[1]));
    }
    printf("%s %g\n", trace[999] == 200 ? "RIGHT" : "WRONG", trace[999]);
}
