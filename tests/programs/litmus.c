/* Litmus tests of C11's atomics among four workers: threads, an OpenMP team, or with -DRANKS ranks.
 *
 * litmus ROUNDS [second]    `second` has a second thread of each rank do its work.
 *
 * Each test runs outside sections, and then with each worker holding a mutex of its own. A round begins at a barrier, and has fresh
 * variables on pages that the workers have read before. It prints how many rounds had an outcome that C11 forbids. */
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#ifdef RANKS
#include <lockclock.h>
#endif

enum { WORKERS = 4, MOST_ROUNDS = 4096, PARTS = 3 };

#define LOAD(word, order) atomic_load_explicit(&(word), memory_order_##order)
#define STORE(word, value, order) atomic_store_explicit(&(word), value, memory_order_##order)

struct variables {
    atomic_ulong x[MOST_ROUNDS], y[MOST_ROUNDS], atomic_data[PARTS][MOST_ROUNDS];
    unsigned long data[PARTS][MOST_ROUNDS], seen[WORKERS][MOST_ROUNDS];
    pthread_once_t once[MOST_ROUNDS];
};

static pthread_mutex_t *common;
static pthread_barrier_t barrier;
static int rounds;

static void meet(void) {
#ifdef RANKS
    (void)barrier, lockclock_barrier();
#else
    pthread_barrier_wait(&barrier);
#endif
}

static void add_to_data(struct variables *v, int r) {
    for (int part = 0; part < PARTS; part++) v->data[part][r]++;
}

static int data_is_not(struct variables *v, int r, unsigned long value) {
    int differs = 0;
    for (int part = 0; part < PARTS; part++) differs |= v->data[part][r] != value;
    return differs;
}

static int any_complains(struct variables *v, int r) {
    return v->seen[0][r] || v->seen[1][r] || v->seen[2][r] || v->seen[3][r];
}

/* Workers 1 and 2 hear from worker 0, and worker 3 only from worker 1, by fences. */
static unsigned long pass_message(struct variables *v, int r, int me) {
    if (me == 0) {
        add_to_data(v, r);
        STORE(v->x[r], 1, release);
    } else if (me == 3) {
        while (!LOAD(v->y[r], relaxed)) {}
        atomic_thread_fence(memory_order_acquire);
    } else
        while (!LOAD(v->x[r], acquire)) {}
    if (me == 1) {
        atomic_thread_fence(memory_order_release);
        STORE(v->y[r], 1, relaxed);
    }
    return data_is_not(v, r, 1);
}

/* Workers 2 and 3 come late, just as the flag is set. */
static unsigned long check_twice(struct variables *v, int r, int me) {
    while (me >= 2 && !LOAD(v->x[r], relaxed)) {}
    if (!LOAD(v->x[r], acquire)) {
        pthread_mutex_lock(common);
        if (!LOAD(v->x[r], relaxed)) {
            add_to_data(v, r);
            STORE(v->x[r], 1, release);
        }
        pthread_mutex_unlock(common);
    }
    return data_is_not(v, r, 1);
}

static __thread struct { struct variables *v; int r; } initialised;

static void initialise(void) {
    add_to_data(initialised.v, initialised.r);
    STORE(initialised.v->x[initialised.r], 1, release);
}

/* The same, with `pthread_once` in the place of the mutex. */
static unsigned long check_before_once(struct variables *v, int r, int me) {
    initialised.v = v, initialised.r = r;
    while (me >= 2 && !LOAD(v->x[r], relaxed)) {}
    if (!LOAD(v->x[r], acquire)) pthread_once(&v->once[r], initialise);
    return data_is_not(v, r, 1);
}

static unsigned long spin(struct variables *v, int r, int me) {
    if (me % 2)
        while (atomic_exchange_explicit(&v->x[r], 1, memory_order_acquire)) {}
    else
        while (!atomic_compare_exchange_weak(&v->x[r], &(unsigned long){0}, 1)) {}
    add_to_data(v, r);
    STORE(v->x[r], 0, release);
    return 0;
}

static int update_is_lost(struct variables *v, int r) { return data_is_not(v, r, WORKERS); }

static unsigned long use_seqlock(struct variables *v, int r, int me) {
    if (me == 0) {
        STORE(v->x[r], 1, relaxed);
        atomic_thread_fence(memory_order_release);
        for (int part = 0; part < PARTS; part++) STORE(v->atomic_data[part][r], 2, relaxed);
        STORE(v->x[r], 2, release);
        return 0;
    }
    for (unsigned long before = 0; before != 2;) {
        int is_mixed = 0;
        before = LOAD(v->x[r], acquire);
        for (int part = 0; part < PARTS; part++) is_mixed |= LOAD(v->atomic_data[part][r], relaxed) != before;
        atomic_thread_fence(memory_order_acquire);
        if (is_mixed && before != 1 && LOAD(v->x[r], relaxed) == before) return 1;
    }
    return 0;
}

/* Workers 0 and 1 use sequentially consistent accesses, and the other two fences. */
static unsigned long buffer_stores(struct variables *v, int r, int me) {
    atomic_ulong *words[WORKERS] = {&v->x[r], &v->y[r], &v->atomic_data[0][r], &v->atomic_data[1][r]};
    if (me < 2) {
        STORE(*words[me], 1, seq_cst);
        return LOAD(*words[me ^ 1], seq_cst);
    }
    STORE(*words[me], 1, relaxed);
    atomic_thread_fence(memory_order_seq_cst);
    return LOAD(*words[me ^ 1], relaxed);
}

static int both_missed(struct variables *v, int r) {
    return !(v->seen[0][r] || v->seen[1][r]) || !(v->seen[2][r] || v->seen[3][r]);
}

/* Where a node has two workers, each reader is beside the writer that it waits for. */
static unsigned long read_independently(struct variables *v, int r, int me) {
    atomic_ulong *first = me < 2 ? &v->x[r] : &v->y[r], *second = me < 2 ? &v->y[r] : &v->x[r];
    if (me % 2 == 0) return STORE(*first, 1, seq_cst), 0;
    while (!LOAD(*first, seq_cst)) LOAD(*second, seq_cst);
    return LOAD(*second, seq_cst);
}

static int orders_differ(struct variables *v, int r) { return !v->seen[1][r] && !v->seen[3][r]; }

static unsigned long lane(int worker) { return 0xFFFFul << 16 * worker; }

static int is_torn(unsigned long value) {
    return value != lane(0) && value != lane(1) && value != lane(2) && value != lane(3);
}

static unsigned long race(struct variables *v, int r, int me) {
    STORE(v->x[r], lane(me), relaxed);
    return is_torn(LOAD(v->x[r], relaxed));
}

static int any_is_torn(struct variables *v, int r) { return any_complains(v, r) || is_torn(LOAD(v->x[r], relaxed)); }

/* Zero means dirty. Worker 0 changes the data and marks it so again, and then worker 2 may clear the mark. In odd rounds they race. */
static unsigned long store_same_value(struct variables *v, int r, int me) {
    if (me == 0) {
        STORE(v->atomic_data[0][r], 1, relaxed);
        STORE(v->x[r], 0, release);
        STORE(v->y[r], 1, relaxed);
    } else if (me == 2) {
        while (r % 2 == 0 && !LOAD(v->y[r], relaxed)) {}
        atomic_exchange_explicit(&v->x[r], 1, memory_order_acquire);
        return LOAD(v->atomic_data[0][r], relaxed);
    }
    return 0;
}

static int change_is_missed(struct variables *v, int r) { return !v->seen[2][r] && LOAD(v->x[r], relaxed); }

static const struct test {
    const char *name;
    unsigned long (*act)(struct variables *, int round, int worker);
    int (*is_forbidden)(struct variables *, int round);
} tests[] = {
    {"message passing", pass_message, any_complains},
    {"double-checked locking", check_twice, any_complains},
    {"flag of an initialiser", check_before_once, any_complains},
    {"spin lock", spin, update_is_lost},
    {"seqlock", use_seqlock, any_complains},
    {"store buffering", buffer_stores, both_missed},
    {"IRIW", read_independently, orders_differ},
    {"racing stores", race, any_is_torn},
    {"store of the same value", store_same_value, change_is_missed},
};
enum { TESTS = sizeof tests / sizeof *tests };

static struct {
    struct variables variables[TESTS][2];
    pthread_mutex_t own[WORKERS], common;
} *all;

static void run(int index, int is_inside, int me) {
    struct variables *v = &all->variables[index][is_inside];
    for (int r = 0; r < rounds; r++) {
        unsigned long sum = LOAD(v->x[r], relaxed) + LOAD(v->y[r], relaxed) + data_is_not(v, r, 0);
        for (int part = 0; part < PARTS; part++) sum += LOAD(v->atomic_data[part][r], relaxed);
        if (sum) abort();
        meet();
        if (is_inside) pthread_mutex_lock(&all->own[me]);
        unsigned long seen = tests[index].act(v, r, me);
        if (is_inside) pthread_mutex_unlock(&all->own[me]);
        v->seen[me][r] = seen;
    }
    meet();
    if (me != 0) return;
    int forbidden = 0;
    for (int r = 0; r < rounds; r++) forbidden += tests[index].is_forbidden(v, r);
    printf("%s, %s: %d forbidden\n", tests[index].name, is_inside ? "inside" : "outside", forbidden);
    fflush(stdout);
}

static void *work(void *me) {
    for (int index = 0; index < TESTS; index++)
        for (int is_inside = 0; is_inside < 2; is_inside++) run(index, is_inside, (long)me);
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t threads[WORKERS];
    rounds = atoi(argv[1]);
    if (rounds < 1 || rounds > MOST_ROUNDS) return fprintf(stderr, "give 1 to %d rounds\n", MOST_ROUNDS), 2;
#ifdef RANKS
    void *me = (void *)(long)lockclock_rank();
    all = lockclock_region("all", sizeof *all);
    common = &all->common;
    if (argc > 2) pthread_create(threads, NULL, work, me), pthread_join(threads[0], NULL);
    else work(me);
#else
    all = calloc(1, sizeof *all);
    common = &all->common;
    pthread_barrier_init(&barrier, NULL, WORKERS);
#ifdef _OPENMP
#pragma omp parallel for num_threads(WORKERS) schedule(static, 1)
    for (long me = 0; me < WORKERS; me++) work((void *)me);
    return 0;
#endif
    for (long me = 1; me < WORKERS; me++) pthread_create(&threads[me], NULL, work, (void *)me);
    work(0);
    for (int me = 1; me < WORKERS; me++) pthread_join(threads[me], NULL);
#endif
}
