#include "common.h"

static void report(int shot) {
    FILE *file = fopen("progress", "w");
    NEED(file);
    for (int line = 0; line < 400; line++) fprintf(file, "trace %d of shot %d is done\n", line, shot);
    fclose(file);
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
#pragma omp parallel for num_threads(6)
    for (int shot = 0; shot < 1200; shot++) {
        if (control) {
#pragma omp critical
            report(shot);
        } else report(shot);
    }
    fprintf(stderr, "at end\n");
    await("end");
    ANSWER(1, "the job has ended");
}
