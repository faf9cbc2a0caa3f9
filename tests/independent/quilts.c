/* A client whose workers all write the same pages outside locks, byte by byte, with one barrier in each step.
 *
 *     quilts pages=48 renewed=0 marked=0 frail=0
 *
 * The pattern that says who writes which byte changes every few steps. Each worker keeps a private model of the values
 * that every byte may have, and checks bytes that nobody writes in the present step. There are only eight values, so old
 * ones keep coming back. Ranks go on after a death, and allow either outcome for the dead's last steps.
 *
 * Threads give the quilt back every `renewed` steps, and get a zeroed one. With `marked` it is scratch memory.
 * With `frail` the survivors of a death read all of it and fail, unless a lost page has stopped the job first.
 */
#include "client.h"

enum { MOST = 64, MOST_PAGES = 128, VALUES = 8, SPELL = 7, NOBODY = -1, LOCKS = 3, ROW = 520, RIM = 24 };
enum { PATCH = 12 * PAGE, PATCH_STRIDE = 3 << 20 }; /* so that the block is too large for a thread to keep */
enum pattern { SLABS, MOVING_SLABS, RIMS, BYTES, SPARSE, HANDED_ON, SOME_LOCKED, PATTERNS };

#ifndef BOASTFUL
#define BOASTFUL 0
#endif

void lockclock_mark_scratch(const void *start, size_t bytes) __attribute__((weak));

static struct stage {
    pthread_barrier_t barrier;
    pthread_mutex_t locks[LOCKS];
    _Alignas(PAGE) uint8_t wishes[2][MOST];
} *stage;

struct quilter {
    struct worker worker;
    long missed[MOST];                  /* for the dead, the first step that is in doubt; else 0 */
    uint8_t allowed[MOST_PAGES * PAGE]; /* a bit for each value */
    int8_t writers[MOST_PAGES * PAGE];  /* in the present step */
};

static uint8_t *quilt;
static int size, renewed, frail;
static size_t extent;

static uint8_t *place(int at) { return quilt + (size_t)(at / PATCH) * PATCH_STRIDE + at % PATCH; }
static enum pattern pattern(long step) { return mix(3, step / SPELL) % PATTERNS; }
static int value(int at, long step) { return mix(step, at) % VALUES; }
static int slab(long at) { return at % size * workers / size; }

/* Slabs are written in alternate rows, so that there is always something to read on their pages. */
static int writer(int at, long step) {
    int resting = (at / ROW + step) % 2;
    switch (pattern(step)) {
    case MOVING_SLABS: return resting ? NOBODY : slab(at + step * 1001);
    case RIMS: return at % ROW < RIM ? (at % ROW / 8 + step / 2) % workers : resting ? NOBODY : slab(at);
    case BYTES: return at % 5 ? (at + step) % workers : NOBODY;
    case SPARSE: return mix(at / 4, step) % 2000 ? NOBODY : (int)(mix(step, at / 4) % workers);
    case HANDED_ON: return (slab(at) + step) % workers;
    default: return resting ? NOBODY : slab(at);
    }
}

static void check(struct quilter *me, int page, long step) {
    for (int at = page * PAGE; at < (page + 1) * PAGE; at++) {
        if (me->writers[at] != NOBODY && me->writers[at] != me->worker.index) continue;
        uint8_t seen = *place(at);
        REQUIRE(&me->worker, seen < VALUES && me->allowed[at] >> seen & 1,
                "publication byte %d at %p is %d before step %ld, and not in the set %#x", at, (void *)place(at), seen, step,
                me->allowed[at]);
    }
}

static void audit(struct quilter *me, long step) {
    memset(me->writers, NOBODY, size);
    for (int page = 0; page < size / PAGE; page++) check(me, page, step);
}

/* Half of the spells read nothing, so that bytes are overwritten unseen. */
static void look_around(struct quilter *me, long step) {
    int pages = size / PAGE, own = me->worker.index * pages / workers;
    if (mix(me->worker.index + 5, step / SPELL) % 2) return;
    for (int page = own - 1; page <= own + pages / workers + 1; page++) check(me, (page + pages) % pages, step);
    if (!draw(&me->worker, 3)) check(me, draw(&me->worker, pages), step);
}

static void store(struct quilter *me, int from, int to, long step) {
    for (int at = from; at < to; at++)
        if (me->writers[at] == me->worker.index && !(BOASTFUL && step == 20)) *place(at) = value(at, step);
}

/* Sections keep to the first quarter, so that the rest may stay scratch. */
static void sew(struct quilter *me, long step) {
    pthread_mutex_t *lock = &stage->locks[(me->worker.index + step) % LOCKS];
    int locked = pattern(step) == SOME_LOCKED && draw(&me->worker, 2) ? size / 4 : 0;
    if (locked) acquire(&me->worker, lock), store(me, 0, locked, step), release(&me->worker, lock);
    store(me, locked, size, step);
}

/* A rank that is first missed after one barrier may have passed it, and begun the next step. */
static void learn(struct quilter *me, long step) {
    for (int at = 0; at < size; at++) {
        if (me->writers[at] == NOBODY) continue;
        long missed = me->missed[me->writers[at]];
        if (!missed) me->allowed[at] = 0;
        if (!missed || step <= missed + 1) me->allowed[at] |= 1 << value(at, step);
    }
}

#ifdef THREADS
static void mourn(struct quilter *me, long step) { REQUIRE(&me->worker, 0, "death a barrier broke in step %ld", step); }
#else
static void mourn(struct quilter *me, long step) {
    for (int rank = 0; rank < workers; rank++)
        if (!me->missed[rank] && !lockclock_alive(rank)) me->missed[rank] = step;
}
#endif

static int meet_all(struct quilter *me, long number) { return meet(&me->worker, RANKS ? NULL : &stage->barrier, number); }

static void replace_quilt(long generation) {
    static void *block;
    static int mapped;
    if (mapped && generation % 4 == 3) return (void)madvise(quilt, extent, MADV_DONTNEED);
    if (mapped) munmap(block, extent);
    else free(block);
    mapped = generation % 4 == 2;
    block = mapped ? mmap(NULL, extent, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) : calloc(1, extent);
    quilt = block;
}

static void renew(struct quilter *me, long step) {
    if (me->worker.index == (int)(mix(9, step) % workers)) replace_quilt(step / renewed);
    memset(me->allowed, 1, size);
    meet_all(me, -step);
    if (!me->worker.index) record(&me->worker, "K quilts_renewed 1\n");
}

/* Returns whether there is to be another. */
static int take_step(struct quilter *me, long step) {
    for (int at = 0; at < size; at++) me->writers[at] = writer(at, step);
    look_around(me, step), sew(me, step);
    if (tick(&me->worker)) stage->wishes[step % 2][me->worker.index] = 1;
    int died = meet_all(me, step);
    if (died) mourn(me, step);
    learn(me, step);
    if (died && frail) audit(me, step), exit(4);
    if (renewed && step % renewed == 0) renew(me, step);
    return died || !memchr(stage->wishes[step % 2], 1, workers);
}

static void *work(void *index) {
    struct quilter me = {.worker = enrol((intptr_t)index)};
    if (atoi(setting("marked", "0"))) lockclock_mark_scratch(quilt, extent);
    memset(me.allowed, 1, size);
    long step = 1;
    while (take_step(&me, step)) step++;
    audit(&me, step);
    record(&me.worker, "K quilt_steps %ld\nK audits 1\nE\n", me.worker.index ? 0 : step);
    return NULL;
}

int main(int count, char **arguments) {
    (void)count, configure(arguments);
    size = atoi(setting("pages", "48")) * PAGE, extent = (size_t)(size / PATCH + 1) * PATCH_STRIDE;
    renewed = atoi(setting("renewed", "0")), frail = atoi(setting("frail", "0"));
    if (workers > MOST || size > MOST_PAGES * PAGE) return fputs("the quilt does not fit\n", stderr), 2;
    stage = shared("stage", sizeof *stage, 0);
    if (renewed) replace_quilt(0);
    else quilt = shared("quilt", extent, 0);
#ifdef THREADS
    pthread_t threads[MOST];
    pthread_barrier_init(&stage->barrier, NULL, workers);
    for (intptr_t index = 1; index < workers; index++)
        if (pthread_create(&threads[index], NULL, work, (void *)index)) return 2;
    work(0);
    for (int index = 1; index < workers; index++) pthread_join(threads[index], NULL);
#else
    work((void *)(intptr_t)lockclock_rank());
#endif
}
