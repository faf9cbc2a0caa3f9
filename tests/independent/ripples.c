/* An OpenMP client of very short steps, in which most stores leave a cell as it was. It knows every answer beforehand.
 *
 *     ripples pages=24 spell=300 seed=(any)
 *
 * Who writes and who reads each cell stays the same for a spell, which is long enough for pages to settle with their users.
 * A page's cells change in every step, or only once in hundreds. Some spells have a region for each step, and others barriers.
 */
#include "client.h"
#include <omp.h>

enum { WORDS = PAGE / 4, ROW = 130, RIM = 6, VALUES = 3, BURST = 20 };
enum pattern { SLABS, SHIFTED_SLABS, RIMS, COMBS, ONE_WRITER, PATTERNS };
enum habit { EDGES, RARE_GLANCES, ONE_FAR_PAGE, NOTHING, HABITS };

#ifndef BOASTFUL
#define BOASTFUL 0
#endif

static struct worker me; /* All complain in main's record. */
static uint32_t *fields[2];
static long cells, spell_steps, seed;

static uint32_t value(long cell, long step) {
    static const long periods[] = {1, 7, 40, 90, 170, 500};
    long period = periods[mix(1, cell / WORDS) % 6];
    return step < 1 ? 0 : mix(cell, (step + cell / ROW % 2 * 30) / period) % VALUES * 0x01000101;
}

static int writer(long cell, long spell) {
    switch (mix(2, spell) % PATTERNS) {
    case SHIFTED_SLABS: return (cell + spell * 1777) % cells * workers / cells;
    case RIMS: return cell % ROW < RIM ? (cell % ROW + spell) % workers : cell * workers / cells;
    case COMBS: return cell / ROW % workers;
    case ONE_WRITER: return cell < cells / 2 ? spell % workers : cell * workers / cells;
    default: return cell * workers / cells;
    }
}

static void check(long first, long count, long step) {
    for (long at = first + cells; at < first + cells + count; at++) {
        uint32_t seen = fields[step & 1][at % cells], wanted = value(at % cells, step);
        REQUIRE(&me, seen == wanted, "publication the cell at %p is %#x after step %ld of seed %ld, and not %#x",
                (void *)&fields[step & 1][at % cells], seen, step, seed, wanted);
    }
}

static void take_step(long step) {
    long own = omp_get_thread_num(), spell = seed + step / spell_steps, slab = cells / workers;
    switch (mix(own + 10, spell) % HABITS) {
    case EDGES: check(own * slab - ROW, slab + 2 * ROW, step - 1); break;
    case RARE_GLANCES: check(mix(own, step) % cells, mix(step, own) % 50 ? 0 : 3 * WORDS, step - 1); break;
    case ONE_FAR_PAGE: check(mix(own, spell) % cells, WORDS, step - 1); break;
    }
    int thrifty = mix(3, spell) % 3 == 0; /* It stores only what changes. */
    for (long cell = 0; cell < cells; cell++) {
        if (writer(cell, spell) != own || (thrifty && value(cell, step) == value(cell, step - 2))) continue;
        if (!(BOASTFUL && step > 50)) fields[step & 1][cell] = value(cell, step);
    }
}

static void take_steps(long first) {
    if (mix(4, seed + first / spell_steps) % 3) {
        for (long step = first; step < first + BURST; step++) {
#pragma omp parallel
            take_step(step);
            if (mix(5, step) % 100 == 0) check(mix(6, step) % cells, WORDS, step);
        }
        return;
    }
#pragma omp parallel
    for (long step = first; step < first + BURST; step++) {
        take_step(step);
#pragma omp barrier
    }
}

int main(int words, char **arguments) {
    long bursts = 0;
    (void)words, configure(arguments);
    cells = atol(setting("pages", "24")) * WORDS, spell_steps = atol(setting("spell", "300"));
    seed = atol(setting("seed", "0")) ?: now() % US_PER_S;
    fields[0] = shared("even", cells * 4, 0), fields[1] = shared("odd", cells * 4, 0);
    omp_set_num_threads(workers);
    me = enrol(0);
    for (; !tick(&me); printf("step %ld\n", bursts++)) take_steps(1 + bursts * BURST);
#pragma omp parallel
    check(0, cells, bursts * BURST);
    record(&me, "K steps %ld\nK ripples %ld\nK audits 1\nE\n", bursts, bursts * BURST);
}
