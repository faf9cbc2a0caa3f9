/* What the OMP_ variables set. An argument asks every thread but the first to use so many megabytes of stack. */
#define _GNU_SOURCE
#include "common.h"

#include <sched.h>

int main(int count, char **arguments) {
    omp_sched_t kind;
    int chunk, megabytes = count > 1 ? atoi(arguments[1]) : 0;
    omp_get_schedule(&kind, &chunk);
    printf("schedule %x %d, threads %d of %d, processors %d, nested %d\n", kind, chunk, omp_get_max_threads(),
           omp_get_thread_limit(), omp_get_num_procs(), omp_get_max_active_levels() > 1);

    static long sizes[MOST_THREADS];
    double began = omp_get_wtime();
#pragma omp parallel num_threads(omp_get_max_threads() < 5 ? 0 : 5)
    {
        int outer = omp_get_thread_num();
        volatile char frame[(outer ? megabytes << 20 : 0) + 1];
        frame[0] = 1;
        cpu_set_t cores;
        CHECK(!sched_getaffinity(0, sizeof cores, &cores));
        if (CPU_COUNT(&cores) == 1 && omp_get_num_procs() > 1) fputs("bound to one core\n", stderr);
#pragma omp parallel
#pragma omp master
        sizes[outer] = omp_get_num_threads() + frame[0];
    }
    CHECK(omp_get_wtime() > began && omp_get_wtick() > 0);
    report("sizes", sizes, MOST_THREADS);
    return 0;
}
