// An empty barrier, and a region with a reduction, in microseconds: the median of --batches. data_path.sh runs it.
#include "hybrid.h"

static long repeats = 100, batches = 21;

static void barrier(long count) {
#pragma omp parallel
    for (long i = 0; i < count; i++) {
#pragma omp barrier
#ifdef WITH_MPI
#pragma omp master
        MPI_Barrier(MPI_COMM_WORLD);
#pragma omp barrier
#endif
    }
}

static void reduction(long count) {
    for (long i = 1; i <= count; i++) {
        double sum = 0;
#pragma omp parallel for reduction(+ : sum)
        for (int term = 0; term < 64; term++) sum += i;
#ifdef WITH_MPI
        MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
#endif
        require(sum == 64 * ranks * i, "the sum is wrong");
    }
}

static double microseconds(void (*batch)(long)) {
    long count = repeats;
    double times[batches];
    for (long i = 0; i < batches; i++) {
        double began = now();
        batch(count);
        times[i] = now() - began;
    }
    return median(times, batches) * 1e6 / count;
}

int main(int argc, char **argv) {
    join_ranks();
    parse(argc, argv, (Option[]){{"--repeats", &repeats}, {"--batches", &batches}, {NULL, NULL}});
    require(repeats > 0 && batches > 0, "give some repeats and some batches");
    double barrier_us = microseconds(barrier), reduction_us = microseconds(reduction);
    if (rank == 0) printf("{\"barrier_us\":%.1f,\"reduction_us\":%.1f}\n", barrier_us, reduction_us);
    return leave_ranks();
}
