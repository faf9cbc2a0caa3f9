/* Each thread adds an image of its own to the result under `critical`, as imaging codes do. Between the regions `main`
 * writes to every page of it, and the bytes on either side of it are in use too. */
#include "common.h"

enum { WIDTH = 700, DEPTH = 300, SHOTS = 6 };

static struct {
    long unlocked[MOST_THREADS];
    unsigned image[WIDTH][DEPTH];
    long finished;
} result;

static void stack(unsigned (*part)[WIDTH], int shot) {
    for (int z = 1; z < DEPTH; z++)
        for (int x = 0; x < WIDTH; x++) result.image[x][z] += part[z][x];
    /* These take other locks, in the middle of the section. */
    if (shot % 3 == 2) free(malloc(1 << 20));
}

int main(void) {
    for (int shot = 0; shot < SHOTS; shot++) {
        for (int x = 0; x < WIDTH; x++) result.image[x][0] += shot + x;
#pragma omp parallel
        {
            int me = omp_get_thread_num();
            unsigned(*part)[WIDTH] = calloc(DEPTH, sizeof *part);
            for (int z = 0; z < DEPTH; z++)
                for (int x = 0; x < WIDTH; x++) part[z][x] = me == shot ? 0 : (me + 1) * (x * 2654435761u >> z % 32);
            result.unlocked[me] += shot;
#pragma omp critical
            stack(part, shot);
            if (shot % 2) {
#pragma omp critical
                result.finished++;
            }
            free(part);
        }
    }
    unsigned long digest = result.finished;
    for (int x = 0; x < WIDTH; x++)
        for (int z = 0; z < DEPTH; z++) digest = digest * 1000003 + result.image[x][z];
    printf("image: %lx\n", digest);
    report("beside it", result.unlocked, MOST_THREADS);
}
