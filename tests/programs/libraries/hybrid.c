/* A program for MPI and OpenMP, as a single rank. With an argument it also sends a message. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>

enum { BYTES = 128 };
static unsigned char from[BYTES], to[BYTES];

static void show(void) {
    for (int at = 0; at < BYTES; at++) printf("%x", to[at]);
    puts(""), memset(to, 0, BYTES);
}

/* The grid is periodic in its second dimension only. */
static void exchange_halos(MPI_Comm all) {
    int sides[2] = {0}, periods[2] = {0, 1}, own[2] = {7, 7}, before, after, rank;
    MPI_Comm grid;
    MPI_Datatype column;
    MPI_Request requests[3] = {MPI_REQUEST_NULL};
    MPI_Status statuses[3];
    MPI_Dims_create(1, 2, sides), MPI_Cart_create(all, 2, sides, periods, 1, &grid);
    MPI_Cart_get(grid, 2, periods, sides, own), MPI_Cart_rank(grid, own, &rank);
    printf("%d%d %d%d %d%d %d\n", periods[0], periods[1], sides[0], sides[1], own[0], own[1], rank);
    MPI_Type_vector(3, 1, 4, MPI_INT, &column), MPI_Type_commit(&column), MPI_Cart_shift(grid, 0, 1, &before, &after);
    MPI_Irecv(to, 1, column, before, 5, grid, &requests[1]), MPI_Isend(from, 1, column, after, 5, grid, &requests[2]);
    MPI_Wait(&requests[2], MPI_STATUS_IGNORE), MPI_Waitall(2, requests, statuses), MPI_Type_free(&column), show();
    printf("%d %d %d %d\n", statuses[0].MPI_SOURCE, statuses[1].MPI_SOURCE, requests[1] == MPI_REQUEST_NULL, column == MPI_DATATYPE_NULL);
    for (int dimension = 0; dimension < 2; dimension++) {
        MPI_Cart_shift(grid, dimension, 1, &before, &after);
        MPI_Sendrecv(from, 3, MPI_INT, after, 5, to, 4, MPI_INT, before, 5, grid, statuses), show();
        printf("%d %d %d\n", before, statuses->MPI_SOURCE, statuses->MPI_TAG);
    }
}

int main(int argc, char **argv) {
    int before, after, level, rank, ranks, count = 3, one = 1, two = 2;
    MPI_Comm all, none;
    MPI_Initialized(&before), MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &level);
    MPI_Comm_dup(MPI_COMM_WORLD, &all), MPI_Comm_split(all, MPI_UNDEFINED, 0, &none);
    MPI_Comm_rank(all, &rank), MPI_Comm_size(all, &ranks);
    double began = MPI_Wtime();
    long sum = 0;
#pragma omp parallel for reduction(+ : sum)
    for (int index = 0; index < 6000; index++) {
        sum += index;
        if (index == 5999) MPI_Initialized(&after), MPI_Barrier(all);
    }
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_LONG, MPI_SUM, all), MPI_Bcast(&sum, 1, MPI_LONG, 0, all);
    printf("%d %d %d, rank %d of %d, %ld %d %d\n", before, after, level, rank, ranks, sum, none == MPI_COMM_NULL, MPI_Wtime() > began);
    struct { double value; int index; } mine[2] = {{2.5, 7}, {3.5, 8}}, best[2];
    MPI_Reduce(mine, best, 2, MPI_DOUBLE_INT, MPI_MAXLOC, 0, all);
    printf("%g %d\n", best[1].value, best[1].index);
    for (int at = 0; at < BYTES; at++) from[at] = at + 1;
    MPI_Datatype types[] = {
        MPI_BYTE, MPI_PACKED, MPI_CHAR, MPI_UNSIGNED_CHAR, MPI_SIGNED_CHAR, MPI_SHORT, MPI_UNSIGNED_SHORT, MPI_INT, MPI_UNSIGNED, MPI_LONG,
        MPI_UNSIGNED_LONG, MPI_LONG_LONG, MPI_UNSIGNED_LONG_LONG, MPI_FLOAT, MPI_DOUBLE, MPI_LONG_DOUBLE, MPI_FLOAT_INT, MPI_2INT, MPI_INT8_T,
        MPI_UINT8_T, MPI_INT32_T, MPI_UINT32_T, MPI_INT64_T, MPI_UINT64_T, MPI_AINT, MPI_C_BOOL, MPI_C_FLOAT_COMPLEX, MPI_C_DOUBLE_COMPLEX,
        MPI_CXX_BOOL, MPI_CXX_FLOAT_COMPLEX, MPI_CXX_DOUBLE_COMPLEX};
    for (size_t at = 0; at < sizeof types / sizeof *types; at++) MPI_Gather(from, 3, types[at], to, 3, types[at], 0, all), show();
    MPI_Scan(from, to, 3, MPI_INT, MPI_SUM, all), show();
    MPI_Scatter(from, 3, MPI_INT, MPI_IN_PLACE, 3, MPI_INT, 0, all), MPI_Alltoall(from, 3, MPI_INT, to, 3, MPI_INT, all), show();
    MPI_Allgatherv(from, 3, MPI_INT, to, &count, &two, MPI_INT, all), show();
    MPI_Scatterv(from, &count, &two, MPI_INT, to, 3, MPI_INT, 0, all), show();
    MPI_Alltoallv(from, &count, &one, MPI_INT, to, &count, &two, MPI_INT, all), show();
    exchange_halos(all);
    if (argc > 1) MPI_Bsend(from, 1, MPI_INT, 0, 0, all);
    MPI_Comm_free(&all), MPI_Finalized(&before), MPI_Finalize(), MPI_Finalized(&after);
    printf("%d %d %d\n", all == MPI_COMM_NULL, before, after);
}
