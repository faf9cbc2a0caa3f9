/* An OpenMP client, whose every construct has an answer that is known beforehand.
 *
 *     crew cells=20000 rare=0
 *
 * In each step a field is shifted by an amount that changes, so that each thread reads what others have just written.
 * Every other step has a region for each construct, and the rest have one region for all. Each prints its number.
 * With `rare`, each step also has tasks, sections, a lock, a nested region, `copyin` and `lastprivate`.
 */
#include "client.h"
#include <omp.h>

enum { CHUNKS = 24, ORDERED = 6, SHIFTS = 7, CALM_STEPS = 10 };

static _Thread_local struct worker me;
static uint64_t *fields[2], dealt[CHUNKS], sum, entries, additions, turn, order[ORDERED];
static long cells;

static uint64_t value(long cell, long step) { return mix(cell + 1, step); }

static void shift(long step) {
    long by = step / CALM_STEPS % SHIFTS * (cells / SHIFTS) + 1;
#pragma omp for reduction(+ : sum)
    for (long cell = 0; cell < cells; cell++) {
        long from = (cell + by) % cells;
        REQUIRE(&me, fields[step & 1][from] == value(from, step), "openmp cell %ld is not of step %ld", from, step);
        sum += fields[~step & 1][cell] = value(cell, step + 1);
    }
}

static void deal(long step) {
#pragma omp for schedule(dynamic)
    for (int chunk = 0; chunk < CHUNKS; chunk++)
        REQUIRE(&me, dealt[chunk]++ == (uint64_t)step, "openmp chunk %d is not run once in step %ld", chunk, step);
}

static void count(long step) {
#pragma omp critical
    entries++;
#pragma omp atomic
    additions += step;
#pragma omp for ordered
    for (int at = 0; at < ORDERED; at++) {
#pragma omp ordered
        order[at] = turn++;
    }
}

static void check(long step) {
    long copied;
#pragma omp single copyprivate(copied)
    {
        uint64_t wanted = 0;
        for (long cell = 0; cell < cells; cell++) wanted += value(cell, step + 1);
        REQUIRE(&me, sum == wanted, "openmp the reduction of step %ld is wrong", step);
        REQUIRE(&me, entries == (uint64_t)workers * (step + 1), "openmp %lu entries in step %ld", entries, step);
        REQUIRE(&me, additions == (uint64_t)workers * step * (step + 1) / 2, "atomics the sum of step %ld", step);
        for (int at = 0; at < ORDERED; at++)
            REQUIRE(&me, order[at] == (uint64_t)step * ORDERED + at, "openmp turn %d of step %ld", at, step);
        printf("step %ld\n", step);
        sum = 0, copied = step;
    }
    REQUIRE(&me, copied == step && me.index == omp_get_thread_num(), "openmp private data of step %ld", step);
    tick(&me);
}

static long inherited;
#pragma omp threadprivate(inherited)

static void use_rare_constructs(long step) {
    static uint64_t links[CHUNKS], halves[2], inner, locked;
    static omp_lock_t lock;
    long last = -1, tasked = 0;
    if (!step) omp_init_lock(&lock), omp_set_max_active_levels(2);
    inherited = step;
#pragma omp parallel copyin(inherited)
    {
        REQUIRE(&me, inherited == step, "openmp copyin gave %ld in step %ld", inherited, step);
        omp_set_lock(&lock), locked++, omp_unset_lock(&lock);
#pragma omp sections
        {
            halves[0]++;
#pragma omp section
            halves[1] += 2;
        }
        REQUIRE(&me, halves[0] == step + 1ul && halves[1] == 2 * halves[0], "openmp the sections of step %ld", step);
#pragma omp single
        {
            for (int at = 1; at < CHUNKS; at++) {
#pragma omp task depend(in : links[at - 1]) depend(out : links[at])
                links[at] = links[at - 1] + step;
            }
#pragma omp taskloop reduction(+ : tasked)
            for (int at = 0; at < CHUNKS; at++) tasked += at;
        }
#pragma omp for schedule(guided) lastprivate(last)
        for (int at = 0; at < CHUNKS; at++) last = links[at];
        if (omp_get_thread_num() == step % workers) {
#pragma omp parallel num_threads(2) reduction(+ : inner)
            inner += omp_get_thread_num() + 1;
        }
    }
    REQUIRE(&me, last == (CHUNKS - 1) * step && tasked == CHUNKS * (CHUNKS - 1) / 2, "openmp the tasks of step %ld", step);
    REQUIRE(&me, locked == (uint64_t)workers * (step + 1), "openmp %lu entries under a lock in step %ld", locked, step);
    REQUIRE(&me, inner == 3 * (step + 1ul), "openmp the nested region of step %ld", step);
}

int main(int words, char **arguments) {
    static void (*const parts[])(long) = {shift, deal, count, check};
    long step = 0;
    (void)words, configure(arguments);
    cells = atol(setting("cells", "20000"));
    fields[0] = shared("even", cells * 8, 0), fields[1] = shared("odd", cells * 8, 0);
    for (long cell = 0; cell < cells; cell++) fields[0][cell] = value(cell, 0);
    omp_set_num_threads(workers);
#pragma omp parallel
    me = enrol(omp_get_thread_num());
    for (; !me.stopping; step++) {
        if (atoi(setting("rare", "0"))) use_rare_constructs(step);
        int together = step & 1 ? 4 : 1;
        for (int first = 0; first < 4; first += together) {
#pragma omp parallel
            for (int part = first; part < first + together; part++) parts[part](step);
        }
    }
    record(&me, "K steps %ld\nK audits 1\n", step);
#pragma omp parallel
    record(&me, "E\n");
}
