// Each thread has a row on its stack, and reads its neighbour's. It first calls a library routine that is parallel itself.
#include <omp.h>
#include <stdio.h>

static long sum(const long *row) {
    long total = 0;
#ifndef SERIAL
#pragma omp parallel for reduction(+ : total)
#endif
    for (int i = 0; i < 100; i++) total += row[i];
    return total;
}

int main(void) {
    long *rows[3], seen[3];
#pragma omp parallel num_threads(3)
    {
        long row[100], me = omp_get_thread_num();
        for (int i = 0; i < 100; i++) row[i] = me;
        row[0] = sum(row);
        rows[me] = row;
#pragma omp barrier
        seen[me] = rows[(me + 1) % 3][0];
#pragma omp barrier
    }
    printf("%s %ld %ld\n", seen[0] == 100 && seen[1] == 200 ? "RIGHT" : "WRONG", seen[0], seen[1]);
}
