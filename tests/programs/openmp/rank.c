/* A rank's OpenMP is libgomp's own, on private memory. */
#include "common.h"

#include <lockclock.h>

int main(void) {
    int rank = lockclock_rank(), sum = 0, process = getpid();
#pragma omp parallel for schedule(dynamic) reduction(+ : sum) num_threads(3)
    for (int i = 0; i < 100; i++) sum += getpid() == process ? i : 0;
    if (rank == 0) printf("%d\n", sum);
    return 0;
}
