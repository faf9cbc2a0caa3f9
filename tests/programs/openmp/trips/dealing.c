/* What the runtime deals: chunks of loops, and fresh memory. */
#include "trips.h"

/* Two long chunks for each thread. The team would raise its idea of long for a loop that it knows, so each has another length.
 * A thread that is a whole chunk late leaves one to another, so they are far longer than a wait for a core. */
static void two_chunks_each(int round) {
    int chunks = 2 * omp_get_max_threads();
#pragma omp parallel
    {
#pragma omp for schedule(dynamic) nowait
        for (int i = 0; i < 1; i++) use(NULL);
#pragma omp for schedule(dynamic) nowait
        for (int i = 0; i < chunks + round; i++)
            if (i < chunks) usleep(250000);
    }
}

/* Each round has sizes that no thread has had before. */
static void first_malloc(int round) {
#pragma omp parallel
    for (int size = 4; size < 8; size++) use(malloc(size << (6 + round)));
}

static void first_malloc_and_store(int round) {
#pragma omp parallel
    {
        char *block = malloc(128 << round);
        *block = 1;
        use(block);
    }
}

static void later_malloc(int round) {
#pragma omp parallel
    for (int i = 0; i < 1000; i++) {
        char *block = malloc(200);
        *block = 1;
        use(block);
        free(block);
    }
}

/* Each thread's work for a number is longer than a round trip. */
static void slow_draws(int round) {
#pragma omp parallel
    for (int i = 0; i < 30; i++) usleep(20000 + rand() % 2);
}

int main(int count, char **words) {
    OFFER(two_chunks_each);
    OFFER(first_malloc);
    OFFER(first_malloc_and_store);
    OFFER(later_malloc);
    OFFER(slow_draws);
}
