// The features of OpenMP in C. table.py runs it.
#include "features.h"
#include <omp.h>

static double total, seconds, few[16];
static float image[CELLS];

static void meet(void) {
#pragma omp barrier
}

static void barrier(int me __attribute__((unused))) { meet(); }

static void mutex(int me) {
#pragma omp critical
    total = total / 2 + few[me]++;
}

static void atomic(int me) {
#pragma omp atomic
    total += me + 1;
}

static void reduce_scalar(int me) {
#pragma omp for reduction(+ : total)
    for (int index = 0; index < WORKERS; index++) total += me + 1;
}

static void reduce_short_array(int me) {
#pragma omp for reduction(+ : few)
    for (int index = 0; index < 16; index++) few[index] += me + 1;
}

static void reduce_array(int me) {
#pragma omp for reduction(+ : image)
    for (int index = 0; index < WORKERS; index++)
        for (long cell = 0; cell < CELLS; cell++) image[cell] += 0.3f + me;
}

static void dynamic_loop(int me) {
#pragma omp for schedule(dynamic)
    for (int index = 0; index < 100; index++) use(&me);
}

static void single(int me) {
#pragma omp single
    total += me + 1;
}

static const Feature features[] = {
    FEATURE(barrier),      FEATURE(mutex),        FEATURE(atomic), FEATURE(reduce_scalar), FEATURE(reduce_short_array),
    FEATURE(reduce_array), FEATURE(dynamic_loop), FEATURE(single), COMMON_FEATURES,        {0}};

int main(int argc, char **argv) {
    const Feature *chosen = choose(argc, argv, features);
#pragma omp parallel num_threads(WORKERS)
    measure(chosen, omp_get_thread_num(), &seconds);
}
