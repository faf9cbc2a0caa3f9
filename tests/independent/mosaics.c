/* A random program, different for each seed, whose blocks keep changing hands, guards and addresses.
 *
 *     mosaics seed=1 steps=1000000 guards=ohrmwbsac wipes=dcfrm kilobytes=3000 children=0
 *
 * For a spell of steps, a block is cut into lanes, and each lane has a guard. That is its owner (o), a writer and readers in
 * alternate steps (h), only readers (r), a mutex (m) or a read-write lock (w). Or its writes are unlocked, and are handed on by a plain
 * mutex (b), a semaphore (s), an atomic (a) or a condition variable (c). A wipe is `MADV_DONTNEED` (d), or for a block of one lane a new
 * block from `calloc` (c), `malloc` (f), `realloc` (r) or `mmap` (m). A seed uses only some of the guards and wipes.
 *
 * The n-th change to a lane in a step is the same whoever makes it. So each thread knows every byte from a private model.
 * Compiled with -fopenmp, it has OpenMP's locks and many regions, and `main` takes a step alone between those.
 */
#include "client.h"
#include <semaphore.h>

enum { MOST = 256, BLOCKS = 6, LANES = 16, CELLS = 1024, LARGEST_CELL = 9000, VERSIONS = 8, PERIOD = 251, LOCKS = 5, MOST_TURNS = 8 };
enum change { WHOLE, SAME, WINDOW, SAME_WINDOW, ONE_CELL, NOTHING, CHANGES };

#ifndef BOASTFUL
#define BOASTFUL 0
#endif

#define HASH(...) hash(sizeof((long[]){__VA_ARGS__}) / sizeof(long), (long[]){__VA_ARGS__})
#define PICK(key, ...) ((const long[]){__VA_ARGS__}[(key) % (sizeof((long[]){__VA_ARGS__}) / sizeof(long))])

struct model {
    long cells, cell_bytes, is_mapped, turns_made[LANES];
    uint8_t versions[CELLS];
};

struct tiler {
    struct worker worker;
    long step, is_alone, changes, wipes;
    struct model models[BLOCKS];
    uint8_t patterns[VERSIONS][PERIOD + LARGEST_CELL];
};

/* What a lane is in one step. */
struct lane {
    long block, index, lanes, weave, key, guard, lock, turns, is_wiped;
};

static struct {
    uint8_t *bytes;
    long clocks[LANES]; /* the step times MOST_TURNS, and the turns that were taken in it */
} blocks[BLOCKS];

static struct {
    pthread_mutex_t mutex, plain, waited;
    pthread_rwlock_t rwlock;
    pthread_cond_t returned;
    sem_t semaphore;
    int plain_is_out, waited_is_out;
    _Alignas(64) int flag;
} locks[LOCKS];

static long seed, block_count, steps, kilobytes, children;
static char guards[16], wipes[16];
static uint8_t wishes[2][MOST];
static pthread_barrier_t barrier;

static long hash(int count, const long *numbers) {
    uint64_t value = seed;
    while (count--) value = mix(value + 1, numbers[count]);
    return value >> 1;
}

#ifdef _OPENMP
#include <omp.h>
void GOMP_critical_start(void), GOMP_critical_end(void), GOMP_barrier(void);
static omp_lock_t omp_locks[LOCKS];

static void lock_mutex(long lock) { lock ? omp_set_lock(&omp_locks[lock]) : GOMP_critical_start(); }
static void unlock_mutex(long lock) { lock ? omp_unset_lock(&omp_locks[lock]) : GOMP_critical_end(); }
#else
static void lock_mutex(long lock) { pthread_mutex_lock(&locks[lock].mutex); }
static void unlock_mutex(long lock) { pthread_mutex_unlock(&locks[lock].mutex); }
#endif

static int exchange_under(pthread_mutex_t *mutex, int *word, int value) {
    pthread_mutex_lock(mutex);
    int was = *word;
    *word = value;
    pthread_mutex_unlock(mutex);
    return was;
}

static void enter(const struct lane *lane) {
    typeof(locks[0]) *lock = &locks[lane->lock];
    if (lane->guard == 'm') lock_mutex(lane->lock);
    if (lane->guard == 'w') pthread_rwlock_wrlock(&lock->rwlock);
    while (lane->guard == 'b' && exchange_under(&lock->plain, &lock->plain_is_out, 1)) usleep(500);
    while (lane->guard == 's' && sem_wait(&lock->semaphore)) continue;
    while (lane->guard == 'a' && __atomic_exchange_n(&lock->flag, 1, __ATOMIC_SEQ_CST)) usleep(500);
    if (lane->guard != 'c') return;
    pthread_mutex_lock(&lock->waited);
    while (lock->waited_is_out) pthread_cond_wait(&lock->returned, &lock->waited);
    lock->waited_is_out = 1;
    pthread_mutex_unlock(&lock->waited);
}

static void leave(const struct lane *lane) {
    typeof(locks[0]) *lock = &locks[lane->lock];
    if (lane->guard == 'm') unlock_mutex(lane->lock);
    if (lane->guard == 'w') pthread_rwlock_unlock(&lock->rwlock);
    if (lane->guard == 'b') exchange_under(&lock->plain, &lock->plain_is_out, 0);
    if (lane->guard == 's') sem_post(&lock->semaphore);
    if (lane->guard == 'a') __atomic_exchange_n(&lock->flag, 0, __ATOMIC_SEQ_CST);
    if (lane->guard != 'c') return;
    pthread_mutex_lock(&lock->waited);
    lock->waited_is_out = 0;
    pthread_cond_signal(&lock->returned);
    pthread_mutex_unlock(&lock->waited);
}

static struct lane describe(long block, long index, long step) {
    long length = PICK(HASH(2, block, step / 120), 1, 2, 5, 12, 40), spell = HASH(1, block, (step + block) / length);
    if (HASH(43) % 2 && (step + block) % PICK(HASH(44), 2, 3, 7) == 0) /* a step in which the block is only wiped */
        return (struct lane){block, index, .lanes = 1, .key = HASH(45, block, step), .guard = 'o', .turns = 1, .is_wiped = 1};
    long lanes = PICK(HASH(3, spell), 1, 1, 1, 2, 3, workers < LANES ? workers : LANES), key = HASH(4, spell, index);
    struct lane lane = {block, index, lanes, PICK(HASH(5, spell), 1, 7, 100, 0, 0), key, 0, HASH(6, key) % LOCKS, 1, 0};
    lane.guard = guards[HASH(7, HASH(8, spell) % 2 ? spell : key) % strlen(guards)];
    if (lane.guard == 'h') lane.guard = (step + HASH(9, key)) % 2 ? 'o' : 'r';
    if (lane.guard != 'o') lane.turns = HASH(10, key, step) % (lanes > 3 ? 3 : PICK(HASH(11, key), 2, 4, MOST_TURNS));
    return lane;
}

static long performer(const struct tiler *me, const struct lane *lane, long turn) {
    if (me->is_alone) return 0;
    long owner = HASH(12, lane->key, HASH(13, lane->key) % 4 ? 0 : me->step / 3);
    if (lane->guard == 'o') return owner % workers;
    return (owner + (HASH(14, lane->key) % 2 ? 1 + turn : HASH(15, lane->key, me->step, turn) % MOST)) % workers;
}

static int belongs(const struct model *model, const struct lane *lane, long cell) {
    return (lane->weave ? cell / lane->weave % lane->lanes : cell * lane->lanes / model->cells) == lane->index;
}

static const uint8_t *pattern(const struct tiler *me, const struct model *model, long cell) {
    return &me->patterns[model->versions[cell]][cell * model->cell_bytes % PERIOD];
}

static void store(struct tiler *me, long block, long cell) {
    const struct model *model = &me->models[block];
    if (BOASTFUL && me->step > 3) return;
    memcpy(blocks[block].bytes + cell * model->cell_bytes, pattern(me, model, cell), model->cell_bytes);
}

static void check(struct tiler *me, const struct lane *lane, long first, long count, long stride) {
    const struct model *model = &me->models[lane->block];
    for (long cell = first; cell < first + count && cell < model->cells; cell += stride) {
        const uint8_t *seen = blocks[lane->block].bytes + cell * model->cell_bytes, *wanted = pattern(me, model, cell);
        if (!belongs(model, lane, cell) || !memcmp(seen, wanted, model->cell_bytes)) continue;
        long at = 0;
        while (at < model->cell_bytes - 1 && seen[at] == wanted[at]) at++;
        REQUIRE(&me->worker, 0, "mosaic step %ld, thread %d, block %ld at %p, lane %ld of %ld, guard %c: %p is %d, not %d of version %d",
                me->step, me->worker.index, lane->block, (void *)blocks[lane->block].bytes, lane->index, lane->lanes,
                (int)lane->guard, (void *)&seen[at], seen[at], wanted[at], model->versions[cell]);
    }
}

/* Often it looks at nothing, so that bytes are overwritten unseen. */
static void look(struct tiler *me, const struct lane *lane, long key) {
    long cells = me->models[lane->block].cells, habit = HASH(16, HASH(17, key) % 4 ? lane->key : key);
    if (habit % 5 < 2) check(me, lane, 0, cells, habit % 5 ? 1 : 13);
    if (habit % 5 == 2) check(me, lane, HASH(18, habit) % cells, 1 + cells / 8, 1);
}

static uint8_t *allocate(const struct model *model, int is_zeroed) {
    size_t bytes = model->cells * model->cell_bytes;
    if (model->is_mapped) return mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return is_zeroed ? calloc(1, bytes) : malloc(bytes);
}

/* For some seeds every block is as large as may be, since a thread keeps smaller ones for a while when they are freed. */
static void shape(struct model *model, long key) {
    int is_largest = HASH(42) % 3 == 0;
    model->cell_bytes = is_largest ? LARGEST_CELL : PICK(HASH(19, key), 1, 61, 520, 1001, 1001, PAGE, PAGE, LARGEST_CELL);
    long most = (kilobytes << 10) / model->cell_bytes;
    most = most < 1 ? 1 : most < CELLS ? most : CELLS;
    model->cells = is_largest ? most : 1 + HASH(20, key) % most;
}

/* Half of the blocks come back in their former size, and so most likely at their former address. */
static void renew(struct tiler *me, long block, long key, char way, int is_mine) {
    struct model *model = &me->models[block], old = *model;
    uint8_t **bytes = &blocks[block].bytes;
    long kept = 0, old_bytes = old.cells * old.cell_bytes;
    if (HASH(21, key) % 2) shape(model, key);
    if (way == 'r') {
        model->cell_bytes = old.cell_bytes, model->cells = 1 + HASH(22, key) % (old.cells < CELLS / 2 ? 2 * old.cells : CELLS);
        kept = model->cells < old.cells ? model->cells : old.cells;
        size_t wanted = model->cells * model->cell_bytes;
        if (is_mine) *bytes = old.is_mapped ? mremap(*bytes, old_bytes, wanted, MREMAP_MAYMOVE) : realloc(*bytes, wanted);
    } else {
        model->is_mapped = way == 'm';
        if (is_mine && old.is_mapped) munmap(*bytes, old_bytes);
        if (is_mine && !old.is_mapped) free(*bytes);
        if (is_mine) *bytes = allocate(model, way == 'c');
    }
    int is_filled = way == 'f' || way == 'r';
    memset(model->versions + kept, is_filled * (HASH(23, key) % 3), CELLS - kept);
    for (long cell = kept; is_mine && is_filled && cell < model->cells; cell++) store(me, block, cell);
}

static void clear(uint8_t *from, uint8_t *to) {
    uint8_t *first = from + -(uintptr_t)from % PAGE, *last = to - (uintptr_t)to % PAGE;
    if (first >= last) return (void)memset(from, 0, to - from);
    memset(from, 0, first - from), memset(last, 0, to - last);
    if (madvise(first, last - first, MADV_DONTNEED)) perror("madvise"), exit(2);
}

static void discard(struct tiler *me, const struct lane *lane, long first, long end, int is_mine) {
    struct model *model = &me->models[lane->block];
    for (long cell = first, runs = 0; cell < end && runs < 3; cell++) {
        long from = cell;
        while (cell < end && belongs(model, lane, cell)) model->versions[cell++] = 0;
        runs += cell > from;
        if (is_mine && cell > from)
            clear(blocks[lane->block].bytes + from * model->cell_bytes, blocks[lane->block].bytes + cell * model->cell_bytes);
    }
}

/* Makes the lane's next change in the model, and in memory too if it is this thread's. */
static void change(struct tiler *me, const struct lane *lane, int is_mine) {
    struct model *model = &me->models[lane->block];
    long key = HASH(24, lane->key, me->step, model->turns_made[lane->index]++);
    enum change kind = HASH(25, HASH(26, key) % 4 ? lane->key : key) % (CHANGES + 2) % CHANGES;
    long place = kind == SAME_WINDOW ? lane->key : key, first = 0, end = model->cells;
    if (kind > SAME) first = HASH(27, place) % end, end = first + (kind == ONE_CELL ? 1 : 1 + HASH(28, place) % (end - first));
    char way = !lane->is_wiped && HASH(29, key) % PICK(HASH(30), 3, 8, 8, 30) ? 0 : wipes[HASH(31, key) % strlen(wipes)];
    if (way == 'd' || (way && lane->lanes == 1)) {
        way == 'd' ? discard(me, lane, first, end, is_mine) : renew(me, lane->block, key, way, is_mine);
        me->wipes += is_mine;
        if (lane->is_wiped || HASH(32, key) % 2) return;
    }
    for (long cell = first; kind != NOTHING && cell < end && cell < model->cells; cell++) {
        if (!belongs(model, lane, cell)) continue;
        if (kind != SAME) model->versions[cell] = mix(key, cell / 200) % VERSIONS;
        if (is_mine) store(me, lane->block, cell);
    }
    me->changes += is_mine;
}

static void catch_up(struct tiler *me, const struct lane *lane, long turns) {
    while (me->models[lane->block].turns_made[lane->index] < turns) change(me, lane, 0);
}

static void take_turn(struct tiler *me, const struct lane *lane, long key) {
    long *clock = &blocks[lane->block].clocks[lane->index];
    if (!strchr("or", lane->guard)) {
        long made = *clock / MOST_TURNS == me->step ? *clock % MOST_TURNS : 0;
        REQUIRE(&me->worker, made >= me->models[lane->block].turns_made[lane->index] && made < lane->turns,
                "mosaic step %ld, guard %c: the clock is %ld", me->step, (int)lane->guard, *clock);
        catch_up(me, lane, made);
        *clock = me->step * MOST_TURNS + made + 1;
    }
    look(me, lane, key);
    if (lane->guard == 'r') return;
    change(me, lane, 1);
    if (!(key % PICK(HASH(46), 1, 8))) check(me, lane, 0, CELLS, 1);
}

struct errand {
    struct tiler *tiler;
    const struct lane *lane;
    long key;
};

static void *run_errand(void *given) {
    const struct errand *errand = given;
    enter(errand->lane), take_turn(errand->tiler, errand->lane, errand->key), leave(errand->lane);
    return NULL;
}

static void delegate(struct errand errand) {
    pthread_t child;
    if (pthread_create(&child, NULL, run_errand, &errand) || pthread_join(child, NULL)) exit(2);
}

/* Some sections stay open over the next turn. Only the inner unlock of two mutexes saves for both. */
static void take_step(struct tiler *me) {
    long held = -1, nest_odds = PICK(HASH(33), 2, 10, 1000);
    me->step++;
    for (long at = 0; at < block_count; at++) {
        long block = (at + me->worker.index) % block_count;
        for (long index = 0; index < describe(block, 0, me->step).lanes; index++) {
            struct lane lane = describe(block, index, me->step);
            for (long turn = 0; turn < lane.turns; turn++) {
                long key = HASH(34, lane.key, me->step, turn);
                if (performer(me, &lane, turn) != me->worker.index) continue;
                int nests = strchr("or", lane.guard) || (lane.guard == 'm' && lane.lock > held);
                if (held >= 0 && !nests) unlock_mutex(held), held = -1;
                if (held < 0 && children && !(HASH(35, key) % children)) {
                    delegate((struct errand){me, &lane, key});
                    continue;
                }
                enter(&lane), take_turn(me, &lane, key);
                int stays = lane.guard == 'm' && !(HASH(36, key) % nest_odds);
                if (!stays) leave(&lane);
                if (held >= 0) unlock_mutex(held);
                held = stays ? lane.lock : -1;
            }
        }
    }
    if (held >= 0) unlock_mutex(held);
    for (long block = 0; block < block_count; block++) {
        for (long index = 0; index < describe(block, 0, me->step).lanes; index++) {
            struct lane lane = describe(block, index, me->step);
            if (lane.guard != 'r') catch_up(me, &lane, lane.turns);
        }
        memset(me->models[block].turns_made, 0, sizeof me->models[block].turns_made);
    }
}

/* Returns whether there is to be another. */
static int step_together(struct tiler *me) {
    take_step(me);
    if (tick(&me->worker)) wishes[me->step % 2][me->worker.index] = 1;
#ifdef _OPENMP
    GOMP_barrier();
#else
    REQUIRE(&me->worker, !meet(&me->worker, &barrier, me->step), "death a barrier broke in step %ld", me->step);
#endif
    return me->step < steps && !memchr(wishes[me->step % 2], 1, workers);
}

/* Each version differs from the one before in all bytes, in every fourth or in a few. */
static void begin(struct tiler *me, long index) {
    *me = (struct tiler){.worker = enrol(index)};
    for (long block = 0; block < block_count; block++) shape(&me->models[block], block);
    for (int version = 1; version < VERSIONS; version++)
        for (long at = 0; at < PERIOD + LARGEST_CELL; at++) {
            int differs = at % PERIOD % PICK(version, 1, 1, 4, 100) == 0;
            me->patterns[version][at] = differs ? mix(version, at % PERIOD) : me->patterns[version - 1][at];
        }
}

static void audit(struct tiler *me) {
    for (long block = 0; block < block_count; block++)
        if (workers <= LANES || block == me->worker.index % (4 * block_count))
            check(me, &(struct lane){.block = block, .lanes = 1, .guard = 'r'}, 0, CELLS, 1);
    record(&me->worker, "K mosaic_changes %ld\nK mosaic_wipes %ld\nK audits 1\nE\n", me->changes, me->wipes);
}

#ifdef _OPENMP
static void run_all(void) {
    static __thread struct tiler me;
    for (int lock = 0; lock < LOCKS; lock++) omp_init_lock(&omp_locks[lock]);
#pragma omp parallel num_threads(workers)
    begin(&me, omp_get_thread_num());
    for (int goes_on = 1; goes_on;) {
        int has_interlude = HASH(37, me.step) % 2;
        if (has_interlude) me.is_alone = 1, take_step(&me);
#pragma omp parallel num_threads(workers)
        {
            if (has_interlude && me.worker.index) me.is_alone = 1, take_step(&me);
            me.is_alone = 0;
            int more = step_together(&me);
            while (more && HASH(38, me.step) % PICK(HASH(39), 1, 3, 20)) more = step_together(&me);
            if (!more) audit(&me);
            if (!me.worker.index) goes_on = more;
        }
    }
}
#else
static void *work(void *index) {
    struct tiler me;
    begin(&me, (intptr_t)index);
    while (step_together(&me)) continue;
    audit(&me);
    return NULL;
}

static void run_all(void) {
    pthread_t threads[MOST];
    for (intptr_t index = 1; index < workers; index++)
        if (pthread_create(&threads[index], NULL, work, (void *)index)) exit(2);
    work(0);
    for (int index = 1; index < workers; index++) pthread_join(threads[index], NULL);
}
#endif

/* At least one, and for some seeds one of them twice as often. */
static void choose(char *chosen, const char *letters) {
    long count = strlen(letters);
    *chosen++ = letters[HASH(40, *letters) % count];
    for (long at = 0; at < count; at++)
        if (HASH(41, *letters, at) % 2) *chosen++ = letters[at];
}

int main(int count, char **arguments) {
    (void)count, configure(arguments);
    seed = atol(setting("seed", setting("job_seed", "1"))), steps = atol(setting("steps", "1000000"));
    kilobytes = atol(setting("kilobytes", "3000")), children = atol(setting("children", "0"));
    if (workers > MOST) return fputs("the mosaic has too many threads\n", stderr), 2;
    block_count = workers > LANES ? BLOCKS : PICK(HASH(47), 1, 2, BLOCKS); /* With few, a change follows sooner on the last. */
    choose(guards, setting("guards", "ohrmmmwbsac")), choose(wipes, setting("wipes", "dcfrm"));
    for (long block = 0; block < block_count; block++) {
        struct model model = {0};
        shape(&model, block), blocks[block].bytes = allocate(&model, 1);
    }
    for (int lock = 0; lock < LOCKS; lock++) sem_init(&locks[lock].semaphore, 0, 1);
    pthread_barrier_init(&barrier, NULL, workers);
    run_all();
}
