// The fewest cores that any thread is allowed, between barriers, while the team grows past the number of cores.
#define _GNU_SOURCE
#include <omp.h>
#include <sched.h>
#include <stdio.h>

int main(void) {
    int fewest = CPU_SETSIZE, threads = omp_get_max_threads();
    for (int size = threads; size < threads + 2; size++) {
#pragma omp parallel num_threads(size) reduction(min : fewest)
        for (int i = 0; i < 20; i++) {
            cpu_set_t cores;
            sched_getaffinity(0, sizeof cores, &cores);
            if (CPU_COUNT(&cores) < fewest) fewest = CPU_COUNT(&cores);
#pragma omp barrier
        }
    }
    printf("%d\n", fewest);
}
