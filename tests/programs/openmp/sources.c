/* Thread 0 stays in a loop with a floating-point update until there is a file called `enough`, having computed for a while. */
#include "common.h"

#include <time.h>

enum { SOURCES = 400 };

static double grid[SOURCES];

int main(void) {
    long steps = 4000000;
    while (clock() < 2 * CLOCKS_PER_SEC) continue;
    fputs("it has begun\n", stderr);
    do {
#pragma omp parallel for num_threads(4)
        for (int source = 0; source < SOURCES; source++) {
            double value = 0;
            for (long step = 0; step < (source < SOURCES / 4 ? steps : 100); step++) value = 0.5 * value + 0.5;
#pragma omp atomic
            grid[source] += value;
        }
    } while (access("enough", F_OK));
    for (int source = 0; source < SOURCES; source++) CHECK(grid[source] == grid[0]);
}
