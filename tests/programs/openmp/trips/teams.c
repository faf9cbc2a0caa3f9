/* Regions and barriers, and a chain whose length is known. */
#include "trips.h"

static void empty_region(int round) {
#pragma omp parallel
    use(NULL);
}

static void ten_barriers(int round) {
#pragma omp parallel
    for (int i = 0; i < 10; i++) {
#pragma omp barrier
    }
}

/* Each thread must wait for the one before. */
static void turns(int round) {
#pragma omp parallel for ordered schedule(static, 1)
    for (int i = 0; i < omp_get_num_threads(); i++) {
#pragma omp ordered
        use(NULL);
    }
}

int main(int count, char **words) {
    OFFER(empty_region);
    OFFER(ten_barriers);
    OFFER(turns);
}
