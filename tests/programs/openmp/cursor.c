// A critical section follows an index that another thread's has stored, to a result that that thread had written before.
#include <omp.h>
#include <stdio.h>
#include <stdlib.h>

enum { ROWS = 600, WIDTH = 1500, LAST = (ROWS - 1) * WIDTH, ANSWER = 7 };

static int *results, cursor;

static void wait_for(double seconds) {
    for (double end = omp_get_wtime() + seconds; omp_get_wtime() < end;) {}
}

__attribute__((noinline)) static void point(int index) {
#pragma omp critical
    cursor = index;
}

__attribute__((noinline)) static void follow(const int *table) {
#pragma omp critical
    cursor = table[cursor];
}

int main(int count, char **arguments) {
    results = calloc(ROWS * WIDTH, sizeof *results);
    cursor = results[100] = 100, results[ANSWER] = ANSWER;
#pragma omp parallel num_threads(3)
    {
        int me = omp_get_thread_num();
        follow(results);
        for (int row = 1; row < ROWS; row++) results[row * WIDTH + me] = ANSWER;
        if (me == 1) point(LAST + 1);
        for (int round = 0; round < 20; round++) {
            wait_for(0.05);
            if (me == 2) follow(results);
        }
    }
    // In case the pointing came last.
    follow(results);
    printf("%d\n", cursor);
}
