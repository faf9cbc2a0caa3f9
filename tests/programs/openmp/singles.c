/* A reader and a writer, each a `single nowait`, pass traces through a short queue. Then more `single`s than threads each run once. */
#include "common.h"

#include <stdatomic.h>

enum { TRACES = 20, ROOM = 4, SINGLES = 11 };
static int queue[ROOM], sum;
static atomic_int put, taken;
static long runs[SINGLES];

int main(void) {
#pragma omp parallel num_threads(4)
    {
#pragma omp single nowait
        for (int trace = 0; trace < TRACES; trace++) {
            while (trace - taken == ROOM) usleep(1000);
            queue[trace % ROOM] = trace, put++;
        }
#pragma omp single
        for (int trace = 0; trace < TRACES; trace++) {
            while (put == trace) usleep(1000);
            sum += queue[trace % ROOM], taken++;
        }
    }
    for (int round = 0; round < 2; round++) {
#pragma omp parallel num_threads(4)
        for (int single = 0; single < SINGLES; single++) {
#pragma omp single nowait
            runs[single] += sum;
        }
    }
    report("singles", runs, SINGLES);
}
