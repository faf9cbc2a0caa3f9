/* Dynamic loops that end only if idle threads take over a busy one's chunks, and what must stay true when they do. */
#include "common.h"

enum { THREADS = 6, CHUNKS = 120, LOOPS = 40 };

/* The chunk `slow` lasts until all others are done. Those are so short that nothing foretells it. */
static void run_chunk(int chunk, int slow, int *done) {
    for (int seen = 0; chunk == slow && seen < CHUNKS - 1; usleep(2000)) {
#pragma omp critical
        seen = *done;
    }
#pragma omp critical
    ++*done;
}

/* Each use is another loop of the program. */
#define ONE_SLOW_CHUNK(slow)                                                            \
    do {                                                                                \
        int done = 0, last = -1;                                                        \
        PRAGMA(omp parallel for schedule(dynamic) num_threads(THREADS) lastprivate(last)) \
        for (int chunk = 0; chunk < CHUNKS; chunk++) run_chunk(chunk, slow, &done), last = chunk; \
        CHECK(done == CHUNKS && last == CHUNKS - 1);                                    \
    } while (0)

/* Thread 1 comes to the loop only when it is over. */
static void a_thread_that_is_late_loses_its_block(void) {
    int done = 0;
#pragma omp parallel num_threads(THREADS)
    {
        for (int seen = 0; omp_get_thread_num() == 1 && seen < CHUNKS; usleep(2000)) {
#pragma omp critical
            seen = done;
        }
#pragma omp for schedule(guided)
        for (int chunk = 0; chunk < CHUNKS; chunk++) run_chunk(chunk, -1, &done);
    }
}

/* Costs rise in one loop and fall in the next, and threads are in several at once. */
static void uneven_loops_without_barriers(void) {
    static int visits[LOOPS][CHUNKS];
#pragma omp parallel num_threads(THREADS)
    for (int loop = 0; loop < LOOPS; loop++) {
        if (loop % 13 == omp_get_thread_num()) usleep(100000);
#pragma omp for schedule(dynamic, 2) nowait
        for (int i = 0; i < CHUNKS - loop; i++) usleep(10 * (loop % 2 ? i : CHUNKS - i)), visits[loop][i]++;
    }
    for (int loop = 0; loop < LOOPS; loop++)
        for (int i = 0; i < CHUNKS; i++) CHECK(visits[loop][i] == (i < CHUNKS - loop));
}

/* High threads run out first, and would steal lower chunks. */
static void order_is_kept_where_it_is_asked_for(void) {
    int found = -1;
#pragma omp parallel num_threads(THREADS)
    {
        int before = -1;
#pragma omp for schedule(monotonic : dynamic)
        for (int i = 0; i < CHUNKS; i++) {
            CHECK(i > before);
            before = i, usleep(i < 20 ? 10000 : 0);
        }
#pragma omp for schedule(dynamic) lastprivate(conditional : found)
        for (int i = 0; i < CHUNKS; i++) {
            usleep(i < 20 ? 10000 : 0);
            if (i < CHUNKS - 5) found = i;
        }
    }
    CHECK(found == CHUNKS - 6);
}

static void inner_teams_steal_among_themselves(void) {
    omp_set_max_active_levels(2);
#pragma omp parallel for schedule(dynamic) num_threads(2)
    for (int outer = 0; outer < 4; outer++) {
        long sum = 0;
#pragma omp parallel for schedule(dynamic) num_threads(3) reduction(+ : sum)
        for (int i = 0; i < CHUNKS; i++) usleep(i < 30 ? 3000 : 0), sum += i * outer;
        CHECK(sum == outer * CHUNKS * (CHUNKS - 1) / 2);
    }
}

int main(void) {
    ONE_SLOW_CHUNK(0);
    ONE_SLOW_CHUNK(50);
    ONE_SLOW_CHUNK(CHUNKS - 10);
    a_thread_that_is_late_loses_its_block();
    uneven_loops_without_barriers();
    order_is_kept_where_it_is_asked_for();
    inner_teams_steal_among_themselves();
    return 0;
}
