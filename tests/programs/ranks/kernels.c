/* What kernels.py calls, on memory that it gives. */
#include <omp.h>
#include <stdatomic.h>

#define POINTS 20000

struct survey {
    omp_lock_t lock;
    omp_nest_lock_t nestable;
    long locked, nested;
    long double wide;
    int data[POINTS];
    _Alignas(4096) atomic_int posted;
};

void begin(struct survey *it) {
    omp_init_lock(&it->lock);
    omp_init_nest_lock(&it->nestable);
}

void count(struct survey *it) {
    omp_set_lock(&it->lock);
    it->locked++;
    omp_unset_lock(&it->lock);
    omp_set_nest_lock(&it->nestable);
    it->nested += omp_test_nest_lock(&it->nestable) == 2;
    omp_unset_nest_lock(&it->nestable);
    omp_unset_nest_lock(&it->nestable);
#pragma omp atomic
    it->wide += 1;
}

int counted(struct survey *it) { return it->locked == it->nested && it->nested == it->wide ? it->locked : -1; }

int count_privately(void) {
    static struct survey own;
    begin(&own);
#pragma omp parallel for num_threads(3)
    for (int i = 0; i < 3000; i++) count(&own);
    return counted(&own);
}

void post(struct survey *it, int step) {
    for (int i = 0; i < POINTS; i++) it->data[i] = step;
    atomic_store_explicit(&it->posted, step, memory_order_release);
}

/* Gives the count of stale points. */
int take(struct survey *it, int step) {
    while (atomic_load_explicit(&it->posted, memory_order_acquire) != step) {}
    int stale = 0;
    for (int i = 0; i < POINTS; i++) stale += it->data[i] != step;
    return stale;
}
