// `records` on MPI's one-sided locks. MPI locks one rank's part of a window, so there are as many
// windows as it takes to give each record a lock of its own. Nothing is replicated.
//
//   mpirun -n WORKERS mpi_records LOCKS SKEW SECONDS
//
// Needs Debian's openmpi-bin and libopenmpi-dev.
#include <mpi.h>

#include "records.h"

static void run_section(int lock, int ranks, const MPI_Win *windows) {
    MPI_Win window = windows[lock / ranks];
    int home = lock % ranks;
    Record record;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, home, 0, window);
    MPI_Get(&record, sizeof record, MPI_BYTE, home, 0, sizeof record, MPI_BYTE, window);
    MPI_Win_flush(home, window);
    check_and_rewrite(lock, &record);
    MPI_Put(&record, sizeof record, MPI_BYTE, home, 0, sizeof record, MPI_BYTE, window);
    MPI_Win_unlock(home, window);
}

int main(int argc, char **argv) {
    if (argc != 4) {
        fprintf(stderr, "usage: mpirun -n WORKERS %s LOCKS SKEW SECONDS\n", argv[0]);
        return 2;
    }
    int rank, ranks, locks = atoi(argv[1]);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    Popularity popularity = popularity_of(locks, atof(argv[2]));
    srand48(rank);

    int count = (locks + ranks - 1) / ranks;
    Record *records = calloc(count, sizeof *records);
    MPI_Win *windows = calloc(count, sizeof *windows);
    for (int i = 0; i < count; i++)
        MPI_Win_create(&records[i], sizeof *records, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &windows[i]);

    enum { TIMELY, ALL, COUNTED, SUMS };
    long sums[SUMS] = {0};
    MPI_Barrier(MPI_COMM_WORLD);
    double seconds = atof(argv[3]), end = now_s() + seconds;
    while (now_s() < end) {
        run_section(choose_lock(popularity, drand48()), ranks, windows);
        sums[ALL]++;
        sums[TIMELY] += now_s() < end;
    }
    MPI_Barrier(MPI_COMM_WORLD);

    for (int i = 0; i < count; i++) {
        MPI_Win_free(&windows[i]);
        sums[COUNTED] += records[i].count;
    }
    MPI_Allreduce(MPI_IN_PLACE, sums, SUMS, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    MPI_Finalize();
    return rank == 0 ? report((Sections){sums[TIMELY], sums[ALL]}, sums[COUNTED], seconds) : 0;
}
