/* A reduction whose combiner follows a pointer to what another thread has written in the same loop. */
#include "common.h"

enum { CELLS = 4000, ROUNDS = 20 };

static long *lesser(long *one, long *other) { return one && (!other || *one <= *other) ? one : other; }

#pragma omp declare reduction(least : long * : omp_out = lesser(omp_out, omp_in)) initializer(omp_priv = NULL)

int main(void) {
    long *misfits = calloc(CELLS, sizeof *misfits);
    for (int round = 1; round <= ROUNDS; round++) {
        long *best = NULL;
#pragma omp parallel for reduction(least : best)
        for (int cell = 0; cell < CELLS; cell++) {
            misfits[cell] = 1 + abs(cell - round * 997 % CELLS);
            best = lesser(best, &misfits[cell]);
        }
        printf("%ld\n", best - misfits);
    }
}
