// For a timer that is an OpenMP program, or with -DWITH_MPI its rival: one rank to a node, with OpenMP inside.
#pragma once
#include "common.h"
#include <omp.h>
#ifdef WITH_MPI
#include <mpi.h>
#endif

static int rank, ranks = 1;

static inline void join_ranks(void) {
#ifdef WITH_MPI
    int provided;
    MPI_Init_thread(NULL, NULL, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
#endif
}

static inline int leave_ranks(void) {
#ifdef WITH_MPI
    MPI_Finalize();
#endif
    return 0;
}

static inline int ascending(const void *a, const void *b) {
    return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b);
}

static inline double median(double *times, long count) {
    qsort(times, count, sizeof *times, ascending);
    return times[count / 2];
}
