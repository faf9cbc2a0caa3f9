/* Starts a thread for each shot, four at a time. Each solves one small system. The control keeps its four threads. */
#include "common.h"

#define THREADS 4
#define SIZE 20

void dgesv_(int *, int *, double *, int *, int *, double *, int *, int *);

static int rounds, solved[THREADS];

static void *solve(void *number) {
    for (int round = 0; round < (control ? rounds : 1); round++) {
        double matrix[SIZE][SIZE] = {0}, side[SIZE];
        int size = SIZE, one = 1, pivots[SIZE], failed;
        for (int i = 0; i < SIZE; i++) matrix[i][i] = 2, side[i] = 6;
        dgesv_(&size, &one, *matrix, &size, pivots, side, &size, &failed);
        solved[(long)number] += !failed && side[0] == 3;
    }
    return NULL;
}

int main(int argc, char **argv) {
    control = IS_CONTROL, rounds = atoi(argv[2]);
    for (int round = 0; round < (control ? 1 : rounds); round++) {
        pthread_t threads[THREADS];
        for (long i = 0; i < THREADS; i++) threads[i] = spawn(solve, i);
        for (long i = 0; i < THREADS; i++) join(threads[i]);
        fprintf(stderr, "%d threads have ended\n", THREADS * (round + 1));
    }
    int all = solved[0] + solved[1] + solved[2] + solved[3];
    ANSWER(all == THREADS * rounds, "%d systems were solved", all);
}
