// Each shot ends with a `flush`. No thread waits for anything.
#include <math.h>
#include <stdio.h>

static float traces[64][512];

static void shoot(int shot) {
    float wavelet[512];
    for (int k = 0; k < 512; k++) wavelet[k] = expf(-k * .01f);
    for (int k = 0; k < 512; k++) traces[shot][k] += wavelet[k];
#pragma omp flush
}

int main(void) {
#pragma omp parallel for num_threads(3)
    for (int shot = 0; shot < 64; shot++) shoot(shot);
    printf("%s %g\n", traces[63][0] == 1 ? "RIGHT" : "WRONG", traces[63][0]);
}
