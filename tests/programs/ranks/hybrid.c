/* Ranks that use OpenMP on a region. */
#include "check.h"
#include <omp.h>

enum { TIMES = 20, THREADS = 2 };

static struct {
    pthread_mutex_t mutex;
    omp_lock_t lock;
    omp_nest_lock_t nestable;
    long counts[2];
    long double wide[2];
} *shared;

static void wide_updates_are_atomic(void) {
    long double own = 0;
    shared = region("shared", sizeof *shared);
    BARRIER();
#pragma omp parallel for num_threads(THREADS)
    for (int i = 0; i < TIMES; i++) {
#pragma omp atomic
        shared->wide[i % 2] += 1;
#pragma omp atomic
        own += 1;
    }
    BARRIER();
    EQUAL(shared->wide[0] + shared->wide[1], TIMES * ranks);
    EQUAL(own, TIMES);
}

static void locks_exclude(void) {
    omp_lock_t own;
    shared = region("shared", sizeof *shared);
    omp_init_lock(&own);
    if (rank == 0) omp_init_lock(&shared->lock), omp_init_nest_lock(&shared->nestable);
    BARRIER();
#pragma omp parallel for num_threads(THREADS)
    for (int i = 0; i < TIMES; i++) {
        omp_set_lock(&own), omp_unset_lock(&own);
        if (i % 2) omp_set_lock(&shared->lock);
        else while (!omp_test_lock(&shared->lock)) usleep(100);
        shared->counts[0]++;
        omp_unset_lock(&shared->lock);
        omp_set_nest_lock(&shared->nestable), omp_set_nest_lock(&shared->nestable);
        EQUAL(omp_test_nest_lock(&shared->nestable), 3);
        omp_unset_nest_lock(&shared->nestable), omp_unset_nest_lock(&shared->nestable);
        shared->counts[1]++;
        omp_unset_nest_lock(&shared->nestable);
    }
    BARRIER();
    EQUAL(shared->counts[0], TIMES * ranks);
    EQUAL(shared->counts[1], TIMES * ranks);
}

static void a_team_may_reduce_within_a_section(void) {
    shared = region("shared", sizeof *shared);
    long *counts = shared->counts;
    OK(pthread_mutex_lock(&shared->mutex));
#pragma omp parallel for num_threads(THREADS) reduction(+ : counts[:2])
    for (int i = 0; i < TIMES; i++) counts[i % 2]++;
    OK(pthread_mutex_unlock(&shared->mutex));
    BARRIER();
    EQUAL(counts[0] + counts[1], TIMES * ranks);
}

MAIN(CASE(wide_updates_are_atomic), CASE(locks_exclude), CASE(a_team_may_reduce_within_a_section))
