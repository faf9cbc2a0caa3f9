// wave.c's computation as an MPI program: each rank fills and keeps a slab, and swaps halos with its two
// neighbours before every step. It prints the same line, with the same digest. It needs libopenmpi-dev.
//
//   make build/mpi_wave
//   mpirun -n 16 --mca pml ob1 --mca btl tcp,self --mca btl_tcp_if_include lo build/mpi_wave --planes 2048 --side 256
#include "common.h"
#include <mpi.h>

static long planes = 1024, side = 128, steps = 100;
static long first_plane, own_planes;
static int neighbour[2];
static float *field[2], *model;

static long row(void) { return side + 2 * HALO; }
static long plane(void) { return row() * row(); }
static long cell(long x, long y) { return (x + HALO) * plane() + (y + HALO) * row() + HALO; }
static uint64_t name_of(long x, long y, long z) { return hash(((first_plane + x) * side + y) * side + z); }

static void fill(void) {
    for (int f = 0; f < 2; f++) field[f] = zeroed((own_planes + 2 * HALO) * plane(), sizeof(float));
    model = zeroed(own_planes * side * side, sizeof *model);
    for (long x = 0; x < own_planes; x++)
        for (long y = 0; y < side; y++)
            for (long z = 0; z < side; z++) {
                uint64_t noise = name_of(x, y, z);
                model[(x * side + y) * side + z] = 0.06f + noise % 1024 * 2e-5f;
                field[1][cell(x, y) + z] = (noise >> 20) % 65536 / 65536.f - 0.5f;
            }
}

static void swap_halos(float *f) {
    float *out[2] = {f + HALO * plane(), f + own_planes * plane()};
    float *in[2] = {f, f + (own_planes + HALO) * plane()};
    MPI_Request requests[4];
    for (int s = 0; s < 2; s++) {
        MPI_Irecv(in[s], HALO * plane(), MPI_FLOAT, neighbour[s], 0, MPI_COMM_WORLD, &requests[s]);
        MPI_Isend(out[s], HALO * plane(), MPI_FLOAT, neighbour[s], 0, MPI_COMM_WORLD, &requests[2 + s]);
    }
    MPI_Waitall(4, requests, MPI_STATUSES_IGNORE);
}

static void step(float *old, float *current) {
    swap_halos(current);
    for (long x = 0; x < own_planes; x++)
        for (long y = 0; y < side; y++)
            step_row(old + cell(x, y), current + cell(x, y), model + (x * side + y) * side, side, row(), plane());
}

static uint64_t digest_of(const float *f) {
    uint64_t digest = 0;
    for (long x = 0; x < own_planes; x++)
        for (long y = 0; y < side; y++)
            for (long z = 0; z < side; z++) {
                uint32_t bits;
                memcpy(&bits, &f[cell(x, y) + z], sizeof bits);
                digest += name_of(x, y, z) * bits;
            }
    return digest;
}

// The time at which all ranks have come this far. The steps themselves need no barrier.
static double when_all_are_here(void) {
    MPI_Barrier(MPI_COMM_WORLD);
    return now();
}

int main(int argc, char **argv) {
    int rank, ranks;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    parse(argc, argv, (Option[]){{"--planes", &planes}, {"--side", &side}, {"--steps", &steps}, {NULL, NULL}});
    first_plane = planes * rank / ranks;
    own_planes = planes * (rank + 1) / ranks - first_plane;
    require(own_planes >= HALO && steps >= 2, "those sizes do not fit together");
    neighbour[0] = rank > 0 ? rank - 1 : MPI_PROC_NULL;
    neighbour[1] = rank + 1 < ranks ? rank + 1 : MPI_PROC_NULL;

    double start = now(), halfway = 0;
    fill();
    for (long time = 0; time < steps; time++) {
        if (time == steps / 2) halfway = when_all_are_here();
        step(field[time & 1], field[~time & 1]);
    }
    double finish = when_all_are_here();

    uint64_t own = digest_of(field[~steps & 1]), total = 0;
    MPI_Reduce(&own, &total, 1, MPI_UINT64_T, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0)
        printf("{\"seconds\":%.2f,\"step_ms\":%.2f,\"digest\":\"%016lx\"}\n", now() - start,
               (finish - halfway) * 1e3 / (steps - steps / 2), total);
    return MPI_Finalize();
}
