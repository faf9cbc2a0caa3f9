/* A client that takes its locks in patterns which can be foreseen: at even distances, and one again and again.
 *
 *     sweeps rows=512 words=500
 *
 * A row has a lock, a count of each worker's sections, and words that follow from the total. Beside it each worker has
 * a margin, which it writes unlocked between sections. In the end the counts must cover every sweep that was told
 * through a file, the dead's too, so all workers need the same folder.
 */
#include "client.h"

enum { MOST = 32, LONGEST = 200, WIDEST = 4, NEST_EVERY = 40 };

struct row {
    uint64_t total;
    uint32_t counts[MOST], margins[MOST];
    uint64_t words[];
};

struct sweeper {
    struct worker worker;
    uint32_t *counts;
};

static pthread_mutex_t *locks;
static char *table;
static int rows, words;

static size_t row_bytes(void) { return sizeof(struct row) + 8L * words; }
static struct row *row_at(int at) { return (void *)(table + at * row_bytes()); }

static void check(struct worker *me, int at) {
    const struct row *row = row_at(at);
    uint64_t total = 0;
    for (int other = 0; other < workers; other++) total += row->counts[other];
    REQUIRE(me, total == row->total, "2 the counts of row %d add up to %lu, not %lu", at, total, row->total);
    for (int word = 0; word < words; word++)
        REQUIRE(me, row->words[word] == total * mix(at + 1, word), "2 word %d of row %d is not of %lu", word, at, total);
}

static void add(struct sweeper *me, int at) {
    struct row *row = row_at(at);
    int index = me->worker.index;
    check(&me->worker, at);
    REQUIRE(&me->worker, row->counts[index] == me->counts[at], "1 row %d has lost a section", at);
    REQUIRE(&me->worker, row->margins[index] == me->counts[at], "neighbours row %d has lost its margin", at);
    row->counts[index] = ++me->counts[at], row->total++;
    for (int word = 0; word < words; word++) row->words[word] += mix(at + 1, word);
}

/* Now and then the next row's lock is taken inside. */
static void visit(struct sweeper *me, int at) {
    int last = at + (at + 1 < rows && !draw(&me->worker, NEST_EVERY));
    for (int each = at; each <= last; each++) acquire(&me->worker, &locks[each]), add(me, each);
    for (int each = at; each <= last; each++) release(&me->worker, &locks[each]);
    for (int each = at; each <= last; each++) row_at(each)->margins[me->worker.index]++;
}

static void *work(void *index) {
    struct sweeper me = {enrol((intptr_t)index), calloc(rows, sizeof *me.counts)};
    int told = tally("told", me.worker.id), first = 0, stride = 1;
    while (!tick(&me.worker)) {
        int sections = 1 + draw(&me.worker, LONGEST);
        if (draw(&me.worker, 2)) first = draw(&me.worker, rows), stride = draw(&me.worker, WIDEST);
        for (int done = 0; done < sections; done++) visit(&me, (first + done * stride) % rows);
        dprintf(told, "%*s", sections, "");
        record(&me.worker, "K sections %d\n", sections);
    }
    record(&me.worker, "E\n");
    return NULL;
}

static void audit(struct worker *me) {
    long counts[MOST] = {0};
    for (int at = 0; at < rows; at++) {
        check(me, at);
        for (int other = 0; other < workers; other++) counts[other] += row_at(at)->counts[other];
    }
    for (int other = 0; other < workers; other++)
        REQUIRE(me, counts[other] >= length(tally("told", first_worker + other)), "1 sections of %d are lost", other);
    record(me, "K audits 1\nE\n");
}

int main(int count, char **arguments) {
    (void)count, configure(arguments);
    rows = atoi(setting("rows", "512")), words = atoi(setting("words", "500"));
    if (workers > MOST) return fputs("too many workers\n", stderr), 2;
    locks = shared("locks", rows * sizeof *locks, 0), table = shared("table", rows * row_bytes(), 0);
#ifdef THREADS
    pthread_t threads[MOST];
    struct worker me = enrol(workers);
    for (int i = 0; i < workers; i++) threads[i] = start(&me, work, i);
    for (int i = 0; i < workers; i++) pthread_join(threads[i], NULL);
#else
    work((void *)(intptr_t)lockclock_rank());
    struct worker me = open_record(lockclock_rank());
    lockclock_barrier();
#endif
    audit(&me);
}
