/* Thread-private data lasts from region to region, and `copyin` and `copyprivate` read another thread's. */
#include "common.h"

enum { LENGTH = 5000 };
static long scalar = 5, table[LENGTH], results[MOST_THREADS];
#pragma omp threadprivate(scalar, table)

static void note(int part) { results[8 * part + omp_get_thread_num()] = scalar + table[0] + table[LENGTH - 1]; }

/* The team reads thread 0's data through a pointer, and no plain barrier follows. */
static void read_through_a_pointer(void) {
    const long *leaders = table;
    table[1] = 7;
#pragma omp parallel num_threads(4)
    {
        long copied = leaders[1];
#pragma omp single copyprivate(copied)
        copied += 2;
#pragma omp for ordered schedule(static, 1)
        for (int i = 0; i < 8; i++) {
#pragma omp ordered
            if (i == 4) table[1] = 8;
            else results[i] = 100 * copied + leaders[1];
        }
    }
    report("through a pointer", results, MOST_THREADS);
}

int main(void) {
#pragma omp parallel
    scalar += omp_get_thread_num(), table[0] = 100 * omp_get_thread_num();
#pragma omp parallel
    note(0);
    report("kept", results, MOST_THREADS);

    for (int round = 1; round < 4; round++) {
        scalar = round, table[LENGTH - 1] = 1000 * round;
#pragma omp parallel copyin(scalar, table) num_threads(5 - round)
        {
            table[0] += omp_get_thread_num();
            note(0);
#pragma omp single copyprivate(table)
            table[0] = -round;
            note(1);
        }
        report("copied", results, MOST_THREADS);
    }

    read_through_a_pointer();

    omp_set_max_active_levels(2);
#pragma omp parallel num_threads(2)
    {
        int outer = omp_get_thread_num();
        scalar = table[0] = table[LENGTH - 1] = 7 + outer;
#pragma omp parallel num_threads(2) copyin(scalar, table)
        note(outer);
    }
    report("nested", results, MOST_THREADS);
    return 0;
}
