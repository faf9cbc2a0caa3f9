/* A single rank of MPI derives random types, in several threads, and passes bytes from and to them by each call that copies. It prints what arrives. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { TYPES = 300, BYTES = 1 << 20, MIDDLE = BYTES / 2 };
static unsigned char from[BYTES], to[BYTES];
/* No two items of it overlap, so it may be received into. It lies within `reach` bytes of its start. */
typedef struct { MPI_Datatype type; int size, reach; } Type;

static Type derive(unsigned *seed, int depth) {
    Type plain[] = {{MPI_CHAR, 1, 1}, {MPI_SHORT, 2, 2}, {MPI_FLOAT, 4, 4}, {MPI_DOUBLE, 8, 8}, {MPI_C_FLOAT_COMPLEX, 8, 8}, {MPI_DOUBLE_INT, 12, 16}};
    if (!depth) return plain[rand_r(seed) % 6];
    Type item = derive(seed, depth - 1), new;
    int count = 1 + rand_r(seed) % 3, block = 1 + rand_r(seed) % 2, gap = rand_r(seed) % 3, items = count * block;
    new.reach = count * (block + gap) * item.reach;
    switch (rand_r(seed) % 6) {
    case 0: MPI_Type_contiguous(items, item.type, &new.type); break;
    case 1: MPI_Type_vector(count, block, block + gap, item.type, &new.type); break;
    case 2:
        MPI_Type_create_hvector(count, block, (block * item.reach + 8 * gap + 7) / 8 * 8, item.type, &new.type);
        new.reach += 24 * count;
        break;
    case 3:
        MPI_Type_indexed(3, (int[]){block, 0, count}, (int[]){count + gap + 1, 1, 1}, item.type, &new.type);
        items = block + count, new.reach = (items + gap + 1) * item.reach;
        break;
    case 4: {
        MPI_Aint second = (block * item.reach + 7) / 8 * 8 + gap;
        MPI_Type_create_struct(2, (int[]){block, count}, (MPI_Aint[]){0, second}, (MPI_Datatype[]){item.type, MPI_CHAR}, &new.type);
        new.size = block * item.size + count, new.reach = second + count + 8;
        /* An array among its parts would give it a smaller extent. */
        if (depth == 1) return new;
        MPI_Type_free(&new.type), MPI_Type_contiguous(items, item.type, &new.type), new.reach = items * item.reach;
        break;
    }
    default:
        MPI_Type_create_subarray(2, (int[]){count + 2, block + 1}, (int[]){count, block}, (int[]){gap, gap % 2},
                                 rand_r(seed) % 2 ? MPI_ORDER_C : MPI_ORDER_FORTRAN, item.type, &new.type);
        new.reach = (count + 2) * (block + 1) * item.reach;
    }
    if (depth > 1) MPI_Type_free(&item.type);
    new.size = items * item.size;
    return new;
}

static void show(int reach) {
    unsigned hash = 0;
    for (int at = MIDDLE - reach; at < MIDDLE + reach; at++) hash = hash * 31 + to[at], to[at] = 0;
    printf(" %08x", hash);
}

int main(int argc, char **argv) {
    static Type types[TYPES];
    int level, one = 1, two = 2;
    MPI_Comm all = MPI_COMM_WORLD;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
    for (int at = 0; at < BYTES; at++) from[at] = at % 251 + 1;
    unsigned char *in = from + MIDDLE, *out = to + MIDDLE;
    if (argc > 1 && !strcmp(argv[1], "room")) MPI_Allgather(in, 2, MPI_INT, out, 1, MPI_INT, all);
    if (argc > 1 && !strcmp(argv[1], "root")) MPI_Bcast(in, 2, MPI_INT, 1, all);
#pragma omp parallel for
    for (int at = 0; at < TYPES; at++) {
        unsigned seed = at;
        types[at] = derive(&seed, 1 + at % 3);
        MPI_Type_commit(&types[at].type);
    }
    for (int at = 0; at < TYPES; at++) {
        MPI_Datatype type = types[at].type;
        int bytes = 2 * types[at].size, reach = 4 * types[at].reach;
        printf("%d:", at);
        MPI_Scatter(in, bytes, MPI_BYTE, out, 2, type, 0, all), show(reach);
        MPI_Gather(in, 2, type, out, bytes, MPI_BYTE, 0, all), show(reach);
        MPI_Allgather(in, 2, type, out, 2, type, all), show(reach);
        MPI_Alltoall(in, bytes, MPI_BYTE, out, 2, type, all), show(reach);
        MPI_Scatterv(in, &two, &one, type, out, 2, type, 0, all), show(reach);
        MPI_Gatherv(in, bytes, MPI_BYTE, out, &two, &one, type, 0, all), show(reach);
        MPI_Alltoallv(in, &two, &one, type, out, &bytes, &two, MPI_BYTE, all), show(reach);
        MPI_Sendrecv(in, 1, type, 0, 5, out, 2, type, 0, 5, all, MPI_STATUS_IGNORE), show(reach);
        puts("");
    }
    MPI_Datatype backwards;
    MPI_Type_vector(3, 2, -4, MPI_INT, &backwards), MPI_Type_commit(&backwards);
    MPI_Gather(in, 12, MPI_INT, out, 2, backwards, 0, all), show(100);
    MPI_Finalize();
}
