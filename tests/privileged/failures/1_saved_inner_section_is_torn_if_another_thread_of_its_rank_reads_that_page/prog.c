/* Each rank but the first sets counters under an outer mutex, adds to them under an inner one, and is killed after the inner unlock.
 * Its second thread only computes with a constant that lies beside them. The inner mutex's next holder must find every sum. */
#include "common.h"

enum { RANKS = 7, PAGES = 4, COUNT = 400, FIRST = 1000000, MORE = 6 };
static struct table {
    pthread_mutex_t outer, inner;
    long is_done;
    struct { _Alignas(4096) long scale; long counter[COUNT]; } page[PAGES + 1];
} *tables, *own;
static int at;
long sum;

static void *compute_beside(void *unused) {
    cue(unused);
    for (;;) {
        sum += own->page[control ? PAGES : __atomic_load_n(&at, __ATOMIC_RELAXED)].scale;
        __asm__("" ::: "memory");
    }
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    lockclock_handles_deaths();
    tables = lockclock_region("tables", RANKS * sizeof *tables);
    own = &tables[lockclock_rank()];
    if (lockclock_rank()) {
        char name[] = {'0' + lockclock_rank(), 0};
        spawn(compute_beside, (long)name);
        await(name);
        LOCK(&own->outer);
        for (int p = 0; p < PAGES; p++) for (int i = 0; i < COUNT; i++) own->page[p].counter[i] = FIRST;
        LOCK(&own->inner);
        for (int p = 0; p < PAGES; p++) {
            __atomic_store_n(&at, p, __ATOMIC_RELAXED);
            for (int i = 0; i < COUNT; i++) own->page[p].counter[i] += MORE;
        }
        own->is_done = 1;
        UNLOCK(&own->inner);
        die();
    }
    NEED(lockclock_barrier() == EOWNERDEAD);
    long wrong = 0, example = 0;
    for (struct table *it = tables + 1; it < tables + RANKS; it++) {
        LOCK(&it->inner);
        NEED(it->is_done);
        for (int p = 0; p < PAGES; p++) for (int i = 0; i < COUNT; i++)
            if (it->page[p].counter[i] != FIRST + MORE) wrong++, example = it->page[p].counter[i];
        UNLOCK(&it->inner);
    }
    ANSWER(!wrong, "saved sections stored %d in each counter, and %ld of them hold another value (%ld)", FIRST + MORE, wrong, example);
}
