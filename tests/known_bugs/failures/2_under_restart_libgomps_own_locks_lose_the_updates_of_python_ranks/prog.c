/* A count under an OpenMP lock, in memory that the caller gives. */
#include <omp.h>

struct survey {
    omp_lock_t lock;
    int shots;
};

void begin(struct survey *it) { omp_init_lock(&it->lock); }

int add(struct survey *it, int more) {
    while (!omp_test_lock(&it->lock)) {}
    int shots = it->shots += more;
    omp_unset_lock(&it->lock);
    return shots;
}
