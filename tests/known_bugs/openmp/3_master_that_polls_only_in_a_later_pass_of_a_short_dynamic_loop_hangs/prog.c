/* In the last step `master` waits for a loop's rows before it comes to the loop. In the control it does so in the first too. */
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { STEPS = 3, ROWS = 4 };
static int done;

int main(int argc, char **argv) {
    int always = !strcmp(argv[1], "control");
    for (int step = 1; step <= STEPS; step++) {
#pragma omp parallel num_threads(ROWS)
        {
#pragma omp master
            for (int seen = 0; (always || step == STEPS) && seen < step * ROWS; usleep(5000)) {
#pragma omp atomic read
                seen = done;
            }
#pragma omp for schedule(dynamic)
            for (int row = 0; row < ROWS; row++) {
#pragma omp atomic
                done++;
            }
        }
    }
    printf("%s %d rows\n", done == STEPS * ROWS ? "RIGHT" : "WRONG", done);
}
