/* An OpenMP client of many short regions, between which main alone reads and writes. It knows every answer beforehand.
 *
 *     regions slab=4096 odds=12 always=-1
 *
 * Threads keep to their slabs and read each other's edges, so that most regions take no lock. Once in `odds` regions
 * comes a surprise: a smaller team, a reduction, a critical section, an inner barrier, or main's touching a far cell.
 * All other regions have the one that `always` gives by its number, if any.
 */
#include "client.h"
#include <omp.h>
#ifndef BOASTFUL
#define BOASTFUL 0 /* If set, main tells of a write that it does not make, to show that this is noticed. */
#endif

enum { REGIONS_IN_A_STEP = 20, REACH = 100, WORDS = PAGE / 8 };
enum surprise { NONE = -1, SMALLER_TEAM, ONE_REDUCTION, REDUCTIONS, CRITICAL, INNER_BARRIER, PEEK, POKE };

static struct worker me; /* All complain in main's record. */
static uint64_t *fields[2], *shares, entries;
static long cells, region, poked = -1;

static uint64_t value(long cell, long time) { return mix(cell + 1, time); }

static uint64_t advance(long cell) {
    long from = (cell + (cell & 1 ? REACH : cells - REACH)) % cells;
    uint64_t wanted = from == poked ? ~value(from, region) : value(from, region);
    REQUIRE(&me, fields[region & 1][from] == wanted, "openmp cell %ld is not of region %ld", from, region);
    return fields[~region & 1][cell] = value(cell, region + 1);
}

/* `on_stack` is main's own word for the region's number. */
static void run_plainly(const long *on_stack, enum surprise surprise) {
    int threads = surprise == SMALLER_TEAM ? 1 + (int)(mix(region, 1) % workers) : workers;
    uint64_t before = entries;
#pragma omp parallel num_threads(threads)
    {
        REQUIRE(&me, *on_stack == region, "openmp main's stack has %ld in region %ld", *on_stack, region);
#pragma omp for nowait
        for (long cell = 0; cell < cells; cell++) advance(cell);
        int own = omp_get_thread_num();
        shares[own * WORDS] = value(own, region);
        if (surprise == CRITICAL) {
#pragma omp critical
            entries++;
        }
        if (surprise == INNER_BARRIER) {
#pragma omp barrier
            int next = (own + threads / 2) % threads;
            REQUIRE(&me, shares[next * WORDS] == value(next, region), "openmp share %d is not of region %ld", next, region);
        }
    }
    REQUIRE(&me, entries == before + (surprise == CRITICAL) * threads, "openmp the entries of region %ld", region);
    for (int at = 0; at < threads && surprise != NONE; at++)
        REQUIRE(&me, shares[at * WORDS] == value(at, region), "openmp main lacks share %d of region %ld", at, region);
}

/* A compiler merges one reduction by an atomic instruction, and several under a lock. */
static void reduce(int several) {
    uint64_t sum = region, most = 0;
    double count = 0;
    if (several) {
#pragma omp parallel for reduction(+ : sum, count) reduction(max : most)
        for (long cell = 0; cell < cells; cell++) {
            uint64_t next = advance(cell);
            sum += next, count++, most = next > most ? next : most;
        }
    } else {
#pragma omp parallel for reduction(+ : sum)
        for (long cell = 0; cell < cells; cell++) sum += advance(cell);
    }
    int found = 0;
    for (long cell = 0; cell < cells; cell++) sum -= value(cell, region + 1), found += value(cell, region + 1) >= most;
    REQUIRE(&me, sum == (uint64_t)region && (!several || (found == 1 && count == cells)),
            "openmp the reduction of region %ld is wrong", region);
}

static void run_region(enum surprise surprise) {
    long on_stack = region, far = mix(region, 2) % cells;
    if (surprise == PEEK)
        REQUIRE(&me, fields[region & 1][far] == value(far, region), "openmp main lacks cell %ld of region %ld", far, region);
    if (surprise == POKE) poked = far;
    if (surprise == POKE && !BOASTFUL) fields[region & 1][far] = ~value(far, region);
    if (surprise == ONE_REDUCTION || surprise == REDUCTIONS) reduce(surprise == REDUCTIONS);
    else run_plainly(&on_stack, surprise);
    if (poked >= 0) poked = -1;
}

int main(int words, char **arguments) {
    long step = 0;
    (void)words, configure(arguments);
    int odds = atoi(setting("odds", "12")), always = atoi(setting("always", "-1"));
    cells = workers * atol(setting("slab", "4096")), shares = shared("shares", workers * PAGE, 0);
    fields[0] = shared("even", cells * 8, 0), fields[1] = shared("odd", cells * 8, 0);
    for (long cell = 0; cell < cells; cell++) fields[0][cell] = value(cell, 0);
    omp_set_num_threads(workers);
    me = enrol(0);
    for (; !tick(&me); printf("step %ld\n", step++))
        for (int left = REGIONS_IN_A_STEP; left; left--, region++)
            run_region(mix(region, 3) % odds ? always : (int)(mix(region, 4) % (POKE + 1)));
    record(&me, "K steps %ld\nK regions %ld\nK audits 1\nE\n", step, region);
}
