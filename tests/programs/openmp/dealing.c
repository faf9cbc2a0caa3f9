/* Who runs the chunks of a dynamic loop. Only the last of these holds natively too. */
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

/* Each expansion is another loop of the program, so each is dealt. */
#define LOOP                                  \
    PRAGMA(omp for schedule(dynamic) nowait) \
    for (int i = 0; i < SHOTS; i++) visits[loop][i]++; \
    loop++;
#define TEN_LOOPS LOOP LOOP LOOP LOOP LOOP LOOP LOOP LOOP LOOP LOOP

static void a_thread_may_be_many_loops_behind(void) {
    static int visits[LOOPS][SHOTS];
#pragma omp parallel num_threads(THREADS)
    {
        int loop = 0;
        if (omp_get_thread_num() == 1) usleep(1000000);
        TEN_LOOPS TEN_LOOPS TEN_LOOPS TEN_LOOPS
    }
    for (int loop = 0; loop < LOOPS; loop++)
        for (int i = 0; i < SHOTS; i++) CHECK(visits[loop][i] == 1);
}

int main(void) {
    long_chunks_go_to_whoever_is_free();
    short_chunks_stay_with_their_threads();
    a_thread_may_be_many_loops_behind();
    return 0;
}
