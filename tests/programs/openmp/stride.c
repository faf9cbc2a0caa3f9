/* Threads take traces in turn, and learn the stride from `omp_get_max_threads`, as on one machine they may. */
#include "common.h"

int main(void) {
    for (int is_set = 0; is_set < 2; is_set++) {
        int outside = omp_get_max_threads();
#pragma omp parallel
        CHECK(omp_get_max_threads() == outside && omp_get_num_threads() == outside);
        omp_set_num_threads(3);
    }
}
