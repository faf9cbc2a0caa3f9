// Batons go round the threads by every kind of hand-over. Each owns scattered words, which its holder checks and changes under any locks or none.
// Every thread replays one random script, so it knows what each word must hold. Arguments: seed, threads, steps, and masks of the ways and styles.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
#ifdef _OPENMP
#include <omp.h>
#endif

enum { BATONS = 5, WORDS = 24, MOST_THREADS = 16, GUARDS = 6, AREAS = 4, AREA_WORDS = 4096 };
enum Way { MUTEX, TRYLOCK, CONDITION, SEMAPHORE, RWLOCK, SPINLOCK, ATOMIC, FENCES, ADDITION, PIPE, FILE_NAME, BARRIER, SIGNAL, CRITICAL, HINT, COUNT, WAYS };
enum Style { UNLOCKED, GUARDED, OWN_GUARD, NESTED, THERE_AND_BACK, REPEATED, POSTED, EXCHANGED, GUARDED_POSTED, IN_A_RUN, AMID_A_RUN, STYLES };

static struct Box {
    pthread_mutex_t mutex;
    pthread_cond_t changed;
    pthread_rwlock_t rwlock;
    pthread_spinlock_t spinlock;
    pthread_barrier_t barrier;
    sem_t semaphore;
    int pipe[2];
    long last[WAYS], primer;
} boxes[BATONS][MOST_THREADS];
static pthread_mutex_t guards[GUARDS], own_guards[MOST_THREADS][2];
static pthread_t handles[MOST_THREADS];
static pthread_barrier_t everyone;
static long global_area[AREA_WORDS], idle[MOST_THREADS][512], *areas[AREAS], counted, seed, threads, steps, ways, styles;
static char folder[] = "handovers-XXXXXX";

static unsigned draw(uint64_t *state, unsigned below) {
    *state = *state * 6364136223846793005u + 1442695040888963407u;
    return (*state >> 33) % below;
}

static unsigned draw_among(uint64_t *state, unsigned below, long mask) {
    for (;;) {
        unsigned drawn = draw(state, below);
        if (mask >> drawn & 1) return drawn;
    }
}

// With an odd seed the batons' words are neighbours, and otherwise each baton has pages of its own.
static long *word(int baton, int index) {
    int row = index / AREAS;
    return areas[index % AREAS] + (seed % 2 ? row * 600 + baton : baton * 768 + row * 40);
}

// So many updates in a row are made without a call.
static void run_on(long *at) {
    for (int left = 12; left > 0; left--)
        if (__atomic_fetch_add(at, left > 6 ? 1 : -1, __ATOMIC_ACQ_REL) == INT64_MIN) abort();
}

static void name_file(char *name, int baton, long step) { sprintf(name, "%s/%d-%ld", folder, baton, step); }

__attribute__((noinline)) static void count(void) {
#pragma omp critical(counting)
    counted++;
}

static void give(enum Way way, int baton, int to, long step) {
    struct Box *box = &boxes[baton][to];
    long *last = &box->last[way];
    char name[64];
    switch (way) {
    case MUTEX: case TRYLOCK: case CONDITION:
        pthread_mutex_lock(&box->mutex);
        *last = step;
        if (way == CONDITION) pthread_cond_signal(&box->changed);
        pthread_mutex_unlock(&box->mutex);
        break;
    case SEMAPHORE: sem_post(&box->semaphore); break;
    case RWLOCK: pthread_rwlock_wrlock(&box->rwlock), *last = step, pthread_rwlock_unlock(&box->rwlock); break;
    case SPINLOCK: pthread_spin_lock(&box->spinlock), *last = step, pthread_spin_unlock(&box->spinlock); break;
    case ATOMIC: __atomic_store_n(last, step, __ATOMIC_RELEASE); break;
    case FENCES: __atomic_thread_fence(__ATOMIC_RELEASE), __atomic_store_n(last, step, __ATOMIC_RELAXED); break;
    case ADDITION: __atomic_thread_fence(__ATOMIC_RELEASE), __atomic_fetch_add(last, 1, __ATOMIC_RELAXED); break;
    case PIPE: if (write(box->pipe[1], "", 1) != 1) abort(); break;
    case FILE_NAME: name_file(name, baton, step), close(creat(name, 0600)); break;
    case BARRIER: pthread_barrier_wait(&box->barrier); break;
    case SIGNAL: pthread_kill(handles[to], SIGRTMIN + 2 + baton); break;
    case CRITICAL:
#pragma omp critical
        *last = step;
        break;
    // In these two a relaxed flag only tells which section came first. The sections do the ordering.
    case HINT: pthread_mutex_lock(&box->mutex), pthread_mutex_unlock(&box->mutex), __atomic_store_n(last, step, __ATOMIC_RELAXED); break;
    case COUNT: count(), __atomic_fetch_add(last, 1, __ATOMIC_RELAXED); break;
    case WAYS: abort();
    }
}

static void take(enum Way way, int baton, int me, long step, long times) {
    struct Box *box = &boxes[baton][me];
    long *last = &box->last[way], seen = 0;
    char name[64];
    sigset_t signals;
    switch (way) {
    case MUTEX: while (seen != step) pthread_mutex_lock(&box->mutex), seen = *last, pthread_mutex_unlock(&box->mutex); break;
    case TRYLOCK: while (seen != step) if (!pthread_mutex_trylock(&box->mutex)) seen = *last, pthread_mutex_unlock(&box->mutex); break;
    case CONDITION:
        pthread_mutex_lock(&box->mutex);
        while (*last != step) pthread_cond_wait(&box->changed, &box->mutex);
        pthread_mutex_unlock(&box->mutex);
        break;
    case SEMAPHORE: while (sem_wait(&box->semaphore)) {} break;
    case RWLOCK: while (seen != step) pthread_rwlock_rdlock(&box->rwlock), seen = *last, pthread_rwlock_unlock(&box->rwlock); break;
    case SPINLOCK: while (seen != step) pthread_spin_lock(&box->spinlock), seen = *last, pthread_spin_unlock(&box->spinlock); break;
    case ATOMIC: while (__atomic_load_n(last, __ATOMIC_ACQUIRE) != step) {} break;
    case FENCES: case ADDITION:
        while (__atomic_load_n(last, __ATOMIC_RELAXED) != (way == FENCES ? step : times)) {}
        __atomic_thread_fence(__ATOMIC_ACQUIRE);
        break;
    case PIPE: while (read(box->pipe[0], name, 1) != 1) {} break;
    case FILE_NAME: for (name_file(name, baton, step); access(name, F_OK);) usleep(200); break;
    case BARRIER: pthread_barrier_wait(&box->barrier); break;
    case SIGNAL: for (sigemptyset(&signals), sigaddset(&signals, SIGRTMIN + 2 + baton); sigwaitinfo(&signals, NULL) < 0;) {} break;
    case CRITICAL:
        while (seen != step) {
#pragma omp critical
            seen = *last;
        }
        break;
    case HINT:
        while (__atomic_load_n(last, __ATOMIC_RELAXED) != step) {}
        pthread_mutex_lock(&box->mutex), pthread_mutex_unlock(&box->mutex);
        break;
    case COUNT:
        while (__atomic_load_n(last, __ATOMIC_RELAXED) != times) {}
        count();
        break;
    case WAYS: abort();
    }
}

static void store_under(pthread_mutex_t *guard, volatile long *at, long value) { pthread_mutex_lock(guard), *at = value, pthread_mutex_unlock(guard); }

static void change(enum Style style, int me, int guard, long *at, long old, long value) {
    pthread_mutex_t *own = &own_guards[me][guard % 2];
    switch (style) {
    case UNLOCKED: *at = value; break;
    case GUARDED: store_under(&guards[guard], at, value); break;
    case OWN_GUARD: store_under(own, at, value); break;
    case NESTED: pthread_mutex_lock(own), store_under(&guards[guard], at, -1), *at = value, pthread_mutex_unlock(own); break;
    case THERE_AND_BACK: store_under(own, at, value), store_under(&guards[guard], at, -2), *at = value; break;
    case REPEATED: for (int left = 5; left >= 0; left--) store_under(own, at, value + left); break;
    case POSTED: __atomic_fetch_add(at, value - old - 1, __ATOMIC_RELAXED), __atomic_fetch_add(at, 1, __ATOMIC_RELAXED); break;
    case EXCHANGED: if (__atomic_exchange_n(at, value, __ATOMIC_RELAXED) != old) printf("X an exchange did not find %ld\n", old), exit(1); break;
    case GUARDED_POSTED: pthread_mutex_lock(own), __atomic_fetch_xor(at, old ^ value, __ATOMIC_RELAXED), pthread_mutex_unlock(own); break;
    case IN_A_RUN: run_on(at), __atomic_store_n(at, value, __ATOMIC_RELAXED); break;
    case AMID_A_RUN: run_on(&idle[me][0]), *at = value; break;
    case STYLES: abort();
    }
}

struct Truth { long value, step; int writer, style; };

static void check(int me, int baton, int index, long step, int way, struct Truth truth) {
    long seen = *word(baton, index);
    if (seen == truth.value) return;
    printf("X thread %d, step %ld, way %d: word %d of baton %d is %ld, but thread %d stored %ld in step %ld, style %d\n", me, step, way, index, baton, seen,
           truth.writer, truth.value, truth.step, truth.style);
    exit(1);
}

static void *play(void *number) {
    int me = (intptr_t)number, holders[BATONS] = {0};
    long on_stack[AREA_WORDS] = {0}, times[BATONS][WAYS] = {0};
    struct Truth truths[BATONS][WORDS] = {0};
    uint64_t state = seed;
    handles[me] = pthread_self();
    if (me == 1) areas[3] = on_stack;
    pthread_barrier_wait(&everyone);
    for (long step = 1; step <= steps; step++) {
        int baton = draw(&state, BATONS), from = holders[baton], to = holders[baton] = (from + 1 + draw(&state, threads - 1)) % threads;
        int way = draw_among(&state, WAYS, ways);
        // The giver's token and shortcut for the flag may be older than its last stores.
        int is_primed = draw(&state, 2) && way >= ATOMIC && way <= ADDITION, index = draw(&state, WORDS);
        if (me == from && is_primed) run_on(&boxes[baton][to].primer), *word(baton, index) = -step;
        if (is_primed) truths[baton][index] = (struct Truth){-step, step, from, STYLES};
        if (me == from) give(way, baton, to, step);
        if (me == to) take(way, baton, me, step, ++times[baton][way]);
        if (me == to && is_primed) check(me, baton, index, step, way, truths[baton][index]);
        // Often the baton only passes through.
        for (int left = draw(&state, 2) * draw(&state, 12); left > 0; left--) {
            int index = draw(&state, WORDS), stores = draw(&state, 2), style = draw_among(&state, STYLES, styles), guard = draw(&state, GUARDS);
            struct Truth *truth = &truths[baton][index], next = {draw(&state, 2) ? draw(&state, 2) : step << 20 | left, step, to, style};
            if (me == to && stores) change(style, me, guard, word(baton, index), truth->value, next.value);
            if (me == to && !stores) check(me, baton, index, step, way, *truth);
            if (stores) *truth = next;
        }
        if (draw(&state, 100) == 0) {
#ifdef _OPENMP
#pragma omp barrier
#else
            pthread_barrier_wait(&everyone);
#endif
        }
    }
    pthread_barrier_wait(&everyone);
    for (int at = 0; at < BATONS * WORDS; at++) check(me, at / WORDS, at % WORDS, steps, WAYS, truths[at / WORDS][at % WORDS]);
    pthread_barrier_wait(&everyone);
    return NULL;
}

int main(int given, char **arguments) {
    if (given != 6) return 2;
    seed = atol(arguments[1]), threads = atol(arguments[2]), steps = atol(arguments[3]);
    ways = strtol(arguments[4], NULL, 16), styles = strtol(arguments[5], NULL, 16);
    areas[0] = global_area, areas[1] = calloc(AREA_WORDS, sizeof(long));
    areas[2] = mmap(NULL, sizeof global_area, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (ways >> FILE_NAME & 1 && !mkdtemp(folder)) abort();
    sigset_t signals;
    sigemptyset(&signals);
    for (int baton = 0; baton < BATONS; baton++) {
        sigaddset(&signals, SIGRTMIN + 2 + baton);
        for (struct Box *box = boxes[baton]; box < boxes[baton] + threads; box++) {
            pthread_spin_init(&box->spinlock, 0), pthread_barrier_init(&box->barrier, NULL, 2), sem_init(&box->semaphore, 0, 0);
            if (ways >> PIPE & 1 && pipe(box->pipe)) abort();
        }
    }
    if (ways >> SIGNAL & 1) pthread_sigmask(SIG_BLOCK, &signals, NULL);
    pthread_barrier_init(&everyone, NULL, threads);
#ifdef _OPENMP
#pragma omp parallel num_threads(threads)
    play((void *)(intptr_t)omp_get_thread_num());
#else
    pthread_t made[MOST_THREADS];
    for (intptr_t me = 0; me < threads; me++) pthread_create(&made[me], NULL, play, (void *)me);
    for (int me = 0; me < threads; me++) pthread_join(made[me], NULL);
#endif
    puts("right");
}
