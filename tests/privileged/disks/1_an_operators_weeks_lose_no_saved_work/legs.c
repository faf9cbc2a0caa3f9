/* A job of three legs. Each reads `model` anew, prints a line, and appends that to `result`, which the first empties.
 * Between two legs it waits for a file in `.nv`, which is a tool's folder and so has no inputs. */
#include <stdio.h>
#include <unistd.h>

enum { CELLS = 1 << 14 };
static long field[CELLS];

int main(void) {
    for (int leg = 1; leg <= 3; leg++) {
        long model;
        FILE *file = fopen("model", "r");
        if (!file || fscanf(file, "%ld", &model) != 1 || fclose(file)) return 3;
#pragma omp parallel for num_threads(3)
        for (int cell = 0; cell < CELLS; cell++) field[cell] += model;
        char text[64];
        snprintf(text, sizeof text, "leg %d has %ld\n", leg, field[0] + field[CELLS - 1]);
        file = fopen("result", leg == 1 ? "w" : "a");
        if (!file || fputs(text, file) < 0 || fclose(file) || fputs(text, stdout) < 0 || fflush(stdout)) return 3;
        fprintf(stderr, "after %d\n", leg);
        snprintf(text, sizeof text, ".nv/%d", leg);
        while (leg < 3 && access(text, F_OK)) usleep(10000);
    }
}
