/* Who runs the chunks of a dynamic loop. Only the last two of these hold natively too. */
#include "common.h"

enum { THREADS = 4, SHOTS = 12, ROWS = 400, LOOPS = 40 };

/* The first shot lasts until all others are done, so it ends only if none of them was set aside for its thread. */
static void long_chunks_go_to_whoever_is_free(void) {
    int done = 0;
#pragma omp parallel for schedule(dynamic) num_threads(THREADS)
    for (int shot = 0; shot < SHOTS; shot++) {
        int seen = 0;
        do {
            usleep(30000);
#pragma omp critical
            seen = shot ? ++done : done;
        } while (shot == 0 && seen < SHOTS - 1);
    }
}

static void short_chunks_stay_with_their_threads(void) {
    static int owners[ROWS];
    for (int step = 0; step < 10; step++) {
#pragma omp parallel for schedule(dynamic) num_threads(THREADS)
        for (int row = 0; row < ROWS; row++) owners[row] = omp_get_thread_num();
    }
    for (int row = 0; row < ROWS; row++) CHECK(owners[row] == row / (ROWS / THREADS));
}

/* Each has another length, so each is dealt. */
static void a_thread_may_be_many_loops_behind(void) {
    static int visits[LOOPS][SHOTS + LOOPS];
#pragma omp parallel num_threads(THREADS)
    {
        if (omp_get_thread_num() == 1) usleep(1000000);
        for (int loop = 0; loop < LOOPS; loop++) {
#pragma omp for schedule(dynamic) nowait
            for (int i = 0; i < SHOTS + loop; i++) visits[loop][i]++;
        }
    }
    for (int loop = 0; loop < LOOPS; loop++)
        for (int i = 0; i < SHOTS + loop; i++) CHECK(visits[loop][i] == 1);
}

static int visits_by_any_way[ROWS];

static inline __attribute__((always_inline)) void visit_rows(void) {
#pragma omp for schedule(dynamic)
    for (int row = 0; row < ROWS; row++) visits_by_any_way[row]++;
}

/* An optimiser makes such copies by itself, when a test comes both before and after a loop. */
static void threads_may_come_to_one_loop_from_different_places(void) {
#pragma omp parallel num_threads(THREADS)
    for (int step = 0; step < 8; step++) {
        if (omp_get_thread_num() == THREADS - 1 && step % 2) visit_rows(), usleep(1);
        else visit_rows();
    }
    for (int row = 0; row < ROWS; row++) CHECK(visits_by_any_way[row] == 8);
}

int main(void) {
    long_chunks_go_to_whoever_is_free();
    short_chunks_stay_with_their_threads();
    a_thread_may_be_many_loops_behind();
    threads_may_come_to_one_loop_from_different_places();
    return 0;
}
