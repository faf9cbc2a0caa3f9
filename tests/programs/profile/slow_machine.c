// Planted: the third thread, which has a machine to itself, takes three times as long over the same work.
#include <omp.h>
#include <unistd.h>

enum { STEPS = 5, WORK_US = 100000 };

int main(void) {
    for (int step = 0; step < STEPS; step++) {
#pragma omp parallel  // planted
        usleep(omp_get_thread_num() == 2 ? 3 * WORK_US : WORK_US);
    }
}
