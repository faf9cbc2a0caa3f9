// How fast an array of --mb MiB crosses between two nodes, in GB/s. data_path.sh runs it.
//
// `scatter`: main fills it, and each thread sums a slab. `gather`: each thread fills a slab, and main sums it all.
// Half of it crosses each time, into fresh memory. The times include the sums.
#include "hybrid.h"
#include <sys/mman.h>

static const uint64_t FACTOR = 0x9e3779b97f4a7c15u;
static long mb = 1024;

static uint64_t *fresh(long count) {
    uint64_t *words = aligned_alloc(2 << 20, count * sizeof *words);
    require(words != NULL, "out of memory");
#ifdef WITH_MPI
    madvise(words, count * sizeof *words, MADV_HUGEPAGE);
#endif
    return words;
}

static void fill(uint64_t *words, long first, long end, int by_team) {
#pragma omp parallel for if (by_team)
    for (long i = first; i < end; i++) words[i] = (i + 1) * FACTOR;
#ifdef WITH_MPI
    MPI_Barrier(MPI_COMM_WORLD);
#endif
}

static void check_sum(const uint64_t *words, long first, long end, int by_team) {
    uint64_t sum = 0;
#pragma omp parallel for reduction(+ : sum) if (by_team)
    for (long i = first; i < end; i++) sum += words[i];
    require(sum == (end - first) / 2 * (first + end + 1) * FACTOR, "the sum is wrong");
#ifdef WITH_MPI
    MPI_Barrier(MPI_COMM_WORLD);
#endif
}

static double scatter(long count) {
    uint64_t *words = fresh(count);
    long share = count / ranks;
    fill(words, 0, rank == 0 ? count : 0, 0);
    double began = now();
#ifdef WITH_MPI
    MPI_Scatter(words, share, MPI_UINT64_T, rank ? words + rank * share : MPI_IN_PLACE, share, MPI_UINT64_T, 0, MPI_COMM_WORLD);
#endif
    check_sum(words, rank * share, (rank + 1) * share, 1);
    return now() - began;
}

static double gather(long count) {
    uint64_t *words = fresh(count);
    long share = count / ranks;
    fill(words, rank * share, (rank + 1) * share, 1);
    double began = now();
#ifdef WITH_MPI
    MPI_Gather(rank ? words + rank * share : MPI_IN_PLACE, share, MPI_UINT64_T, words, share, MPI_UINT64_T, 0, MPI_COMM_WORLD);
#endif
    check_sum(words, 0, rank == 0 ? count : 0, 0);
    return now() - began;
}

int main(int argc, char **argv) {
    join_ranks();
    parse(argc, argv, (Option[]){{"--mb", &mb}, {NULL, NULL}});
    require(mb > 0 && mb % 2 == 0, "give an even number of MiB");
#pragma omp parallel
    __asm__ volatile("");
    double gigabytes = (mb << 20) / 2e9, scattered = scatter(mb << 17), gathered = gather(mb << 17);
    if (rank == 0) printf("{\"scatter_gb_s\":%.2f,\"gather_gb_s\":%.2f}\n", gigabytes / scattered, gigabytes / gathered);
    return leave_ranks();
}
