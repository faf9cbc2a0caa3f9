// Planted: steps that are far shorter than a round trip.
enum { CELLS = 4096, STEPS = 150 };
static _Alignas(4096) float field[CELLS];

int main(void) {
    for (int step = 0; step < STEPS; step++) {
#pragma omp parallel for  // planted
        for (int i = 0; i < CELLS; i++) field[i]++;
    }
    return field[CELLS - 1] != STEPS;
}
