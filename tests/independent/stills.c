/* Ranks that store the values already there, barrier after barrier, and audit what must outlive them all the same.
 *
 *     stills pages=256 run=1 seldom=10 recall=0 trusting=0 restless=0 passes=0
 *
 * Each rank has an array of `pages`, whose kinds come in runs of `run`. A page holds the words of one edition. Only
 * PRIVATE pages may die with their rank, and SAVED_LATE ones before their write is saved. With `recall`, others
 * read those too, so nobody may die. With `trusting`, the audit wrongly takes them to be safe.
 * With `restless`, they change at every step. With `passes`, a step stores its words in so many passes over
 * the array, and takes a lock after each. That is still only one rewrite from barrier to barrier.
 *
 * After the audit the file "0.rash" is made, and the pages that may be lost are read: they must be right, or stop
 * the job. A resumed job audits the run before it. Progress is told through files, as in halos.c.
 */
#include "client.h"

enum { MOST = 256, WORDS = PAGE / 8, SAVED_WORD = 77, SETTLED = 20, LATEST_SAVE = 400, RECALL_EVERY = 50 };
enum kind {
    RESTING,     /* stored to once, and then only read by its rank */
    SELDOM,      /* stored to at every `seldom`th barrier */
    WATCHED,     /* this and all below are stored to at each barrier; the next rank reads it as often */
    GLIMPSED,    /* never changes, and the next rank has read it once */
    SAVED_FIRST, /* one word was written under a lock, in the first step */
    SAVED_LATE,  /* or in a later one */
    LOCKED,      /* each new edition is written under a lock */
    PRIVATE,     /* and so are all higher numbers: half of the pages */
};

struct page {
    volatile uint64_t *words;
    uint64_t name;
    enum kind kind;
};

static struct stage {
    pthread_mutex_t locks[MOST], toll;
    long tolls;
    _Alignas(PAGE) uint8_t wishes[2][MOST];
} *stage;

static uint64_t *arrays;
static int pages, run, seldom, recall, trusting, restless, passes, present_run;

static struct page page_of(int rank, int number) {
    int kind = mix(rank + 1, number / run) % (2 * PRIVATE);
    long place = (long)rank * pages + number;
    return (struct page){arrays + place * WORDS, mix(7, place), kind < PRIVATE ? kind : PRIVATE};
}

/* A page changes once in 20 to 200 steps, if at all. */
static long edition(struct page page, long step) {
    if (step < 1) return 0;
    if (page.kind == PRIVATE && restless) return step;
    if (page.kind == RESTING || page.kind == GLIMPSED || page.name % 4 == 0) return 1;
    if (page.kind == SELDOM) step -= step % seldom;
    return 1 + step / (SETTLED + page.name / 4 % (9 * SETTLED));
}

static long saving_step(struct page page) {
    return page.kind == SAVED_LATE ? SETTLED + page.name / 4 % LATEST_SAVE : page.kind == SAVED_FIRST;
}

static uint64_t value(struct page page, int at, long step) {
    if (at == SAVED_WORD && saving_step(page)) return step >= saving_step(page) ? ~page.name : 0;
    return edition(page, step) * (page.name | 1) * (2 * at + 1);
}

static int changes(struct page page, long step) {
    return edition(page, step) != edition(page, step - 1) || step == saving_step(page);
}

/* Each byte is of step `from` or of step `to`. */
static void expect_page(struct worker *me, struct page page, long from, long to) {
    for (int at = 0; at < WORDS; at++) {
        uint64_t seen = page.words[at], old = value(page, at, from), new = value(page, at, to);
        for (uint64_t byte = 0xff; seen != old && byte; byte <<= 8)
            REQUIRE(me, !((seen ^ old) & byte) || !((seen ^ new) & byte),
                    "publication word %d of page %ld, of kind %d, is %#lx, not %#lx of step %ld", at,
                    (page.words - arrays) / WORDS, page.kind, seen, old, from);
    }
}

static void store(struct worker *me, struct page page, long step, int pass) {
    pthread_mutex_t *lock = &stage->locks[me->index];
    int locked = page.kind == LOCKED && changes(page, step);
    if (step == saving_step(page))
        acquire(me, lock), page.words[SAVED_WORD] = value(page, SAVED_WORD, step), release(me, lock);
    if (locked) acquire(me, lock);
    for (int at = pass; at < WORDS; at += passes ?: 1)
        if (at != SAVED_WORD || !saving_step(page)) page.words[at] = value(page, at, step);
    if (locked) release(me, lock);
}

static void rewrite(struct worker *me, long step, int pass) {
    for (int number = 0; number < pages; number++) {
        struct page page = page_of(me->index, number);
        if (!pass && (page.kind == RESTING || !draw(me, 16))) expect_page(me, page, step - 1, step - 1);
        if (step == 1 || (page.kind == SELDOM ? step % seldom == 0 : page.kind != RESTING)) store(me, page, step, pass);
    }
}

/* Pages that are about to change are left out, since their rank may be in the next step. */
static void read_kind(struct worker *me, int rank, enum kind kind, long step) {
    for (int number = 0; number < pages; number++) {
        struct page page = page_of(rank, number);
        if (page.kind == kind && !changes(page, step + 1)) expect_page(me, page, step, step);
    }
}

static int before(int rank) { return (rank + workers - 1) % workers; }

/* Returns whether the ranks go on. */
static int take_step(struct worker *me, int passed, long step) {
    uint8_t *wishes = stage->wishes[step & 1];
    if (!passes) rewrite(me, step, 0);
    for (int pass = 0; pass < passes; pass++)
        rewrite(me, step, pass), acquire(me, &stage->toll), stage->tolls++, release(me, &stage->toll);
    if (tick(me)) wishes[me->index] = 1;
    record(me, "U\n");
    int died = meet(me, NULL, step);
    notch(passed);
    if (step == 1) read_kind(me, before(me->index), GLIMPSED, step);
    if (lockclock_alive(before(me->index))) read_kind(me, before(me->index), WATCHED, step);
    if (recall && !draw(me, RECALL_EVERY))
        read_kind(me, draw(me, workers), draw(me, 2) ? PRIVATE : draw(me, PRIVATE), step);
    return died || !memchr(wishes, 1, workers);
}

static long steps_passed(int rank) {
    int file = tally("passed", present_run + rank);
    long steps = length(file);
    return close(file), steps;
}

/* A reader keeps a page safe only for as long as it lives. */
static int is_safe(struct page page, long passed, long reader_passed) {
    if (page.kind == WATCHED || page.kind == GLIMPSED) return reader_passed >= passed - 1;
    return trusting || (page.kind != PRIVATE && saving_step(page) <= passed);
}

/* Each run has its own arrays and files, named by its first worker. */
static void turn_to(int first) {
    char name[LINE];
    snprintf(name, sizeof name, "arrays of %d", present_run = first);
    arrays = shared(name, (size_t)workers * pages * PAGE, 1);
}

/* The pages that will hold a saved write are marked too, and must be safe from then on. */
static void mark_scratch(int rank) {
    for (int first = 0, end = 0; first < pages; first = ++end) {
        while (end < pages && page_of(rank, end).kind >= SAVED_FIRST && page_of(rank, end).kind != LOCKED) end++;
        lockclock_mark_scratch(arrays + ((long)rank * pages + first) * WORDS, (size_t)(end - first) * PAGE);
    }
}

/* Of the step after a rank's last barrier, any bytes may have got out. */
static void audit(struct worker *me, int safe) {
    for (int turn = 0, first = draw(me, pages); turn < workers; turn++) {
        int rank = (me->index + turn) % workers;
        long passed = steps_passed(rank), reader_passed = steps_passed((rank + 1) % workers);
        for (int number = 0; passed && number < pages; number++) {
            struct page page = page_of(rank, (first + number) % pages);
            if (is_safe(page, passed, reader_passed) == safe) expect_page(me, page, passed, passed + 1);
        }
    }
}

int main(int count, char **arguments) {
    (void)count, configure(arguments);
    pages = atoi(setting("pages", "256")), run = atoi(setting("run", "1")), seldom = atoi(setting("seldom", "10"));
    recall = atoi(setting("recall", "0")), trusting = atoi(setting("trusting", "0"));
    restless = atoi(setting("restless", "0")), passes = atoi(setting("passes", "0"));
    if (workers > MOST) return fputs("too many ranks\n", stderr), 2;
    stage = shared("stage", sizeof *stage, 0);
    struct worker me = enrol(lockclock_rank());
    int passed = tally("passed", me.id);
    if (first_worker) turn_to(first_worker - workers), audit(&me, 1);
    turn_to(first_worker), mark_scratch(me.index);
    meet(&me, NULL, -1);
    for (long step = 1; take_step(&me, passed, step);) step++;
    meet(&me, NULL, -2);
    audit(&me, 1);
    record(&me, "K audits 1\nE\n");
    lockclock_barrier();
    close(tally("rash", 0));
    audit(&me, 0);
    if (first_worker) turn_to(first_worker - workers), audit(&me, 0);
}
