/* A task takes 160 paced steps, unless it is cancelled. It waits for nobody. */
#include "common.h"
#include <stdatomic.h>

atomic_int is_cancelled;
int step;

int main(int argc, char **argv) {
    control = IS_CONTROL;
#pragma omp parallel num_threads(3)
#pragma omp single
#pragma omp task
    for (step = 0; step < 160 && (control || !is_cancelled); step++) {
        printf("step %d\n", step);
        usleep(100000);
    }
    ANSWER(step == 160, "%d steps", step);
}
