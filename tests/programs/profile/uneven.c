// Planted: the third thread, which has a machine to itself, has three times as much to do.
#include <omp.h>
#include <unistd.h>

enum { STEPS = 5, WORK_US = 100000 };

int main(void) {
    for (int step = 0; step < STEPS; step++) {
#pragma omp parallel  // planted
        usleep(omp_get_thread_num() == 2 ? 3 * WORK_US : WORK_US);
    }
}
