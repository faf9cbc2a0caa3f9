/* A relaxation of 20 steps. After each it writes a snapshot, and has a script file that away. With an argument it files it by itself.
 * Half way it waits for the file `go`. */
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { CELLS = 1 << 16, STEPS = 20 };
static unsigned long field[CELLS];

int main(int argc, char **argv) {
    unsigned long sum = 0;
    for (long step = 0; step < STEPS; step++) {
#pragma omp parallel for reduction(+ : sum)
        for (long i = 0; i < CELLS; i++) sum += field[i] = field[i] * 31 + step + i;
        char text[64];
        FILE *file = fopen("snapshot", "w");
        if (!file || fprintf(file, "%lx\n", sum) < 0 || fclose(file)) return 3;
        snprintf(text, sizeof text, argc > 1 ? "snapshot.%ld" : "./keep.sh %ld", step);
        if (argc > 1 ? rename("snapshot", text) : system(text)) return 3;
        fprintf(stderr, "at %ld\n", step);
        if (step == STEPS / 2) usleep(150000), fputs("resting\n", stderr);
        while (step == STEPS / 2 && access("go", F_OK)) usleep(10000);
    }
    printf("done %lx\n", sum);
}
