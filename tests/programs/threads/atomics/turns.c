/* An OpenMP pipeline whose turn is read and written by `omp atomic`: with `flush`, with orders, and with weak flushes. */
#include <omp.h>
#include <stdio.h>

enum { THREADS = 4, ROUNDS = 15, WORDS = 3000 };

static long row[WORDS];

int main(void) {
    int stale = 0;
    double turn = 0;
#pragma omp parallel num_threads(THREADS) reduction(+ : stale)
    for (int step = omp_get_thread_num(); step < THREADS * ROUNDS; step += THREADS) {
        for (double seen = -1; seen != step;) {
            if (step % 3 == 0) {
#pragma omp atomic read acquire
                seen = turn;
                continue;
            }
#pragma omp atomic read
            seen = turn;
            if (step % 3 == 1) {
#pragma omp flush
            } else {
#pragma omp flush acquire
            }
        }
        int differs = 0;
        for (int index = 0; index < WORDS; index++) differs |= row[index]++ != step;
        stale += differs;
#pragma omp flush release
#pragma omp atomic write
        turn = step + 1;
    }
    /* A loop that flushes as it counts is not polling. */
#pragma omp parallel for num_threads(THREADS)
    for (int index = 0; index < 100; index++) {
        row[index] = 0;
#pragma omp flush
    }
    printf("%d stale after %g turns\n", stale, turn);
}
