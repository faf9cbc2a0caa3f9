/* An OpenMP relaxation that prints a line for each step. After each third it waits for a file, `go-1` and then `go-2`. */
#include <stdio.h>
#include <unistd.h>

enum { CELLS = 1 << 16, THIRD = 20 };
static unsigned long field[CELLS];

int main(void) {
    for (long step = 0; step < 3 * THIRD; step++) {
        unsigned long sum = 0;
#pragma omp parallel for reduction(+ : sum)
        for (long i = 0; i < CELLS; i++) sum += field[i] = field[i] * 31 + step + i;
        printf("step %ld %lx\n", step, sum), fflush(stdout);
        if (step == 0 || step % THIRD) continue;
        char gate[32];
        snprintf(gate, sizeof gate, "go-%ld", step / THIRD);
        fprintf(stderr, "rest %ld\n", step / THIRD);
        while (access(gate, F_OK)) usleep(10000);
    }
}
