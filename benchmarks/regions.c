// What OpenMP's constructs cost when they have nothing to do: the median of nine batches, in microseconds.
//
//     lockclock cc -O2 -fopenmp regions.c && OMP_NUM_THREADS=4 lockclock run --nodes 1 --copies 1 -- ./a.out [REPEATS]
#include <omp.h>
#include <stdio.h>
#include <stdlib.h>

enum { BATCHES = 9, LOCKS = 1024 };

static int repeats;
static omp_lock_t locks[LOCKS];
static volatile long counts[LOCKS];
static long table[64];
#pragma omp threadprivate(table)

// Keeps the compiler from removing the construct around it.
static void nothing(void) { __asm__ volatile(""); }

static void region(void) {
    for (int i = 0; i < repeats; i++) {
#pragma omp parallel
        nothing();
    }
}

static void barrier(void) {
#pragma omp parallel
    for (int i = 0; i < repeats; i++) {
#pragma omp barrier
    }
}

static void dynamic_loop(void) {
#pragma omp parallel
    for (int i = 0; i < repeats; i++) {
#pragma omp for schedule(dynamic)
        for (int row = 0; row < 1000; row++) nothing();
    }
}

static void reduction(void) {
    for (int i = 0; i < repeats; i++) {
        double sum = 0, most = 0;
#pragma omp parallel reduction(+ : sum) reduction(max : most)
        sum = most = i;
        counts[0] = sum + most;
    }
}

static void copyin(void) {
    for (int i = 0; i < repeats; i++) {
#pragma omp parallel copyin(table)
        nothing();
    }
}

static void critical(void) {
#pragma omp parallel for
    for (int i = 0; i < repeats; i++) {
#pragma omp critical
        counts[0]++;
    }
}

static void lock(void) {
#pragma omp parallel for
    for (int i = 0; i < repeats; i++) {
        int chosen = i * 37 % LOCKS;
        omp_set_lock(&locks[chosen]);
        counts[chosen]++;
        omp_unset_lock(&locks[chosen]);
    }
}

static void ordered(void) {
#pragma omp parallel for ordered schedule(static, 1)
    for (int i = 0; i < repeats; i++) {
#pragma omp ordered
        counts[0]++;
    }
}

static int ascending(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

static void measure(const char *name, void (*batch)(void)) {
    double times[BATCHES];
    for (int i = 0; i < BATCHES; i++) {
        double began = omp_get_wtime();
        batch();
        times[i] = (omp_get_wtime() - began) * 1e6 / repeats;
    }
    qsort(times, BATCHES, sizeof *times, ascending);
    printf("%-12s %9.2f us (%.2f to %.2f)\n", name, times[BATCHES / 2], times[0], times[BATCHES - 1]);
}

int main(int count, char **arguments) {
    repeats = count > 1 ? atoi(arguments[1]) : 200;
    for (int i = 0; i < LOCKS; i++) omp_init_lock(&locks[i]);
#define MEASURE(batch) measure(#batch, batch)
    MEASURE(region);
    MEASURE(barrier);
    MEASURE(dynamic_loop);
    MEASURE(copyin);
    MEASURE(reduction);
    MEASURE(critical);
    MEASURE(lock);
    MEASURE(ordered);
}
