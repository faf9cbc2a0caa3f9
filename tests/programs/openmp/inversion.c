/* `main` rewrites a model of 8 MB in each of the given number of iterations, and every thread then reads all of it.
 * In every fourth, one thread changes a few cells too, while the others are reading. */
#include <omp.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

enum { CELLS = 1 << 20, APART = 30000 };

int main(int argc, char **argv) {
    uint64_t *model = calloc(CELLS, sizeof *model);
    for (int iteration = 1; argc == 2 && iteration <= atoi(argv[1]); iteration++) {
        uint64_t misfit = 0;
        for (int i = 0; i < CELLS; i++) model[i] = (model[i] + i + iteration) * 0x9e3779b97f4a7c15;
#pragma omp parallel reduction(+ : misfit)
        {
            for (int i = 0; i < CELLS; i++)
                if (i % APART) misfit += model[i] >> omp_get_thread_num();
                else if (iteration % 4 == 0 && omp_get_thread_num() == iteration / 8 % 2) model[i]++;
#pragma omp barrier
            for (int i = 0; i < CELLS; i += APART) misfit += model[i];
        }
        printf("%lx\n", misfit);
    }
}
