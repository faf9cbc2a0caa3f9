// What a halo costs: a three-point stencil over planes of --kb KiB, --planes to a thread, whose halo is one plane.
// Every cell changes in every step. data_path.sh runs it.
//
// `step_us` is the median step of the second half, and `halo_us` what is left of it beside the slowest thread's loop.
#include "hybrid.h"

enum { MOST_THREADS = 1024 };

static long kb = 1024, planes = 3, steps = 400;
static struct { _Alignas(4096) uint64_t digest; double step, loop; } results[MOST_THREADS];

#ifdef WITH_MPI
static void swap_halos(float *field, long cells, long own_planes) {
    int neighbour[2] = {rank > 0 ? rank - 1 : MPI_PROC_NULL, rank + 1 < ranks ? rank + 1 : MPI_PROC_NULL};
    float *out[2] = {field + cells, field + own_planes * cells}, *in[2] = {field, out[1] + cells};
    MPI_Request requests[4];
    for (int s = 0; s < 2; s++) {
        MPI_Irecv(in[s], cells, MPI_FLOAT, neighbour[s], 0, MPI_COMM_WORLD, &requests[s]);
        MPI_Isend(out[s], cells, MPI_FLOAT, neighbour[s], 0, MPI_COMM_WORLD, &requests[2 + s]);
    }
    MPI_Waitall(4, requests, MPI_STATUSES_IGNORE);
}
#endif

static void advance(float *restrict old, const float *restrict u, long first, long end, long cells) {
    for (long i = first; i < end; i++) old[i] = 1.3f * u[i] - old[i] + 0.31f * (u[i - cells] + u[i + cells]);
}

static void work(float *even, float *odd) {
    long me = omp_get_thread_num(), threads = omp_get_num_threads(), cells = kb * 256, count = steps;
    long first = (1 + me * planes) * cells, end = first + planes * cells, before = rank * threads * planes * cells;
    for (long i = first - (me == 0) * cells; i < end + (me == threads - 1) * cells; i++)
        even[i] = odd[i] = hash(before + i) % 65536 / 65536.f;
#pragma omp barrier
    double step_times[count], loop_times[count];
    for (long time = 0; time < count; time++) {
        float *u = time & 1 ? odd : even, *old = time & 1 ? even : odd;
        double began = now();
#ifdef WITH_MPI
        if (me == 0) swap_halos(u, cells, threads * planes);
#pragma omp barrier
#endif
        double swapped = now();
        advance(old, u, first, end, cells);
        loop_times[time] = now() - swapped;
#pragma omp barrier
        step_times[time] = now() - began;
    }
    uint64_t digest = 0;
    for (long i = first; i < end; i++) digest += hash(before + i) * (union { float f; uint32_t bits; }){even[i]}.bits;
    results[me].digest = digest;
    results[me].step = median(step_times + count / 2, count - count / 2);
    results[me].loop = median(loop_times + count / 2, count - count / 2);
}

int main(int argc, char **argv) {
    join_ranks();
    parse(argc, argv, (Option[]){{"--kb", &kb}, {"--planes", &planes}, {"--steps", &steps}, {NULL, NULL}});
    long threads = omp_get_max_threads(), bytes = (threads * planes + 2) * kb * 1024;
    require(threads <= MOST_THREADS && kb % 4 == 0 && bytes > 0 && steps > 0, "those sizes do not fit together");
    float *even = aligned_alloc(4096, bytes), *odd = aligned_alloc(4096, bytes);
    require(even && odd, "out of memory");
#pragma omp parallel
    work(even, odd);

    uint64_t digest = 0;
    double loop = 0;
    for (long i = 0; i < threads; i++) digest += results[i].digest, loop = fmax(loop, results[i].loop);
#ifdef WITH_MPI
    MPI_Allreduce(MPI_IN_PLACE, &digest, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    MPI_Allreduce(MPI_IN_PLACE, &loop, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
#endif
    if (rank == 0)
        printf("{\"step_us\":%.0f,\"halo_us\":%.0f,\"digest\":\"%016lx\"}\n", results[0].step * 1e6,
               (results[0].step - loop) * 1e6, digest);
    return leave_ranks();
}
