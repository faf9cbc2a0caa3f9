/* Two static loops of one length give each iteration to the same thread, so the second needs no barrier. */
#include "common.h"

enum { CELLS = 400 };

static long running[CELLS], doubled[CELLS], own[CELLS];
#pragma omp threadprivate(own)

int main(void) {
#pragma omp parallel
    {
#pragma omp for ordered(1) schedule(static) nowait
        for (int i = 1; i < CELLS; i++) {
#pragma omp ordered depend(sink : i - 1)
            own[i] = running[i] = running[i - 1] + 1;
#pragma omp ordered depend(source)
        }
#pragma omp for schedule(static)
        for (int i = 1; i < CELLS; i++) doubled[i] = own[i] + running[i];
    }
    report("doubled", doubled, CELLS);
}
