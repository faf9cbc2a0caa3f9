/* Pages that a node keeps for its writers, and that others then want or read. The argument names one story. */
#include "../stories.h"
#include <stdatomic.h>

enum { THREADS = 4, PAGE = 4096, WORDS = PAGE / sizeof(long), APART = 4 << 20, STEPS = 300, ROUNDS = 24 };

static pthread_barrier_t barrier, pairs[THREADS / 2];

static void meet(void) { pthread_barrier_wait(&barrier); }

static void *apart(size_t bytes) { return (void *)(((uintptr_t)calloc(1, bytes + 2 * APART) + APART) & -(uintptr_t)PAGE); }

static void compute_for(long ms) {
    struct timespec end = after_ms(CLOCK_MONOTONIC, ms), now;
    do clock_gettime(CLOCK_MONOTONIC, &now);
    while (now.tv_sec < end.tv_sec || (now.tv_sec == end.tv_sec && now.tv_nsec < end.tv_nsec));
}

static void run(long count, void *(*body)(void *)) {
    pthread_t threads[THREADS];
    pthread_barrier_init(&barrier, NULL, count);
    for (long i = 0; i < count; i++) threads[i] = start(body, (void *)i);
    for (long i = 0; i < count; i++) finish(threads[i]);
}

/* Each pair of threads keeps to itself, and each thread to its own mutex. */
static volatile long *slabs[THREADS];

static void *step(void *argument) {
    long me = (long)argument;
    pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER, *own = memcpy(apart(PAGE), &mutex, sizeof mutex);
    volatile long *count = apart(PAGE);
    for (long time = 1; time <= STEPS; time++) {
        for (long i = 0; i < 64 * WORDS; i += WORDS) slabs[me][i] = time;
        pthread_mutex_lock(own);
        ++*count;
        pthread_mutex_unlock(own);
        pthread_barrier_wait(&pairs[me / 2]);
        CHECK(slabs[me ^ 1][0] == time && *count == time);
        pthread_barrier_wait(&pairs[me / 2]);
    }
    return NULL;
}

static void *scatter(void *unused) {
    enum { PAGES = 8192, STORES = 2000000, STORES_PER_CALL = 20000 };
    long *table = apart(PAGES * PAGE), sum = 0;
    for (uint64_t i = 1, random = 1; i <= STORES; i++) {
        random = random * 6364136223846793005 + 1;
        table[(random >> 33) % (PAGES * WORDS)]++;
        if (i % STORES_PER_CALL == 0) usleep(1);
    }
    for (long i = 0; i < PAGES * WORDS; i++) sum += table[i];
    CHECK(sum == STORES);
    return unused;
}

/* Of a flag and its data, one lies on a page that only their writer has ever used. The reader has had the other all along. */
static volatile long *fresh[ROUNDS], *known;
static pthread_mutex_t writers = PTHREAD_MUTEX_INITIALIZER;

static void *hand_over(void *is_reader) {
    for (long round = 0; round < ROUNDS; round++) {
        int is_flag_fresh = round & 1, is_locked = round & 2;
        atomic_long *flag = (atomic_long *)(is_flag_fresh ? fresh[round] : known + 1);
        volatile long *data = is_flag_fresh ? known : fresh[round];
        if (is_reader) CHECK(known[0] <= round);
        else fresh[round][1] = 1;
        meet();
        if (is_reader) {
            struct timespec end = after_ms(CLOCK_MONOTONIC, 100), now;
            compute_for(is_flag_fresh ? 20 : 0);
            do {
                if (atomic_load_explicit(flag, memory_order_acquire) == round + 1) CHECK(*data == round + 1);
                clock_gettime(CLOCK_MONOTONIC, &now);
            } while (now.tv_sec < end.tv_sec || (now.tv_sec == end.tv_sec && now.tv_nsec < end.tv_nsec));
        } else {
            if (is_locked) pthread_mutex_lock(&writers);
            *data = round + 1;
            if (is_locked && !is_flag_fresh) pthread_mutex_unlock(&writers);
            atomic_store_explicit(flag, round + 1, memory_order_release);
            if (is_locked && is_flag_fresh) pthread_mutex_unlock(&writers);
            if (!is_flag_fresh) usleep(1);
            compute_for(50);
        }
        meet();
    }
    return NULL;
}

/* Each has a page to itself, and then reads the others' pages and stores to them, from a different end. */
static volatile long *pages[ROUNDS][THREADS];

static void *cross(void *argument) {
    for (long round = 0, me = (long)argument; round < ROUNDS; round++) {
        pages[round][me][me] = 1;
        meet();
        pages[round][me][me] = 2;
        compute_for(5);
        for (long other = 1; other < THREADS; other++) {
            volatile long *page = pages[round][(me + other) % THREADS];
            CHECK(round % 2 || page[(me + other) % THREADS] > 0);
            page[me] = 2;
        }
        meet();
        for (long other = 0; other < THREADS; other++) CHECK(pages[round][me][other] == 2);
    }
    return NULL;
}

/* All store to one word, and hand data to their neighbours, until there is a file "enough". */
static struct { _Atomic uint64_t word; volatile long is_enough; } *common;
static atomic_long *flags[THREADS];

static void *contend(void *argument) {
    for (long round = 1, me = (long)argument, mate = (me + 1) % THREADS;; round++) {
        for (long i = 0; i < 8 * WORDS; i += WORDS) slabs[me][i] = round;
        atomic_store_explicit(flags[me], round, memory_order_release);
        atomic_store_explicit(&common->word, 1ull << 8 * me, memory_order_release);
        long seen = atomic_load_explicit(flags[mate], memory_order_acquire);
        CHECK(seen >= round - 1 && slabs[mate][round % 4 * WORDS] >= seen);
        meet();
        CHECK(__builtin_popcountll(common->word) == 1);
        if (me == 0) common->is_enough = access("../enough", F_OK) == 0;
        meet();
        if (common->is_enough) return NULL;
        if (me == round % THREADS) atomic_store_explicit(&common->word, 0, memory_order_relaxed);
        meet();
    }
}

int main(int argc, char **argv) {
    begin(argc, argv);
    known = apart(PAGE), common = apart(PAGE);
    for (int i = 0; i < THREADS; i++) slabs[i] = apart(64 * PAGE), flags[i] = apart(PAGE);
    for (int i = 0; i < THREADS / 2; i++) pthread_barrier_init(&pairs[i], NULL, 2);
    for (int round = 0; round < ROUNDS; round++) {
        fresh[round] = apart(PAGE);
        for (int i = 0; i < THREADS; i++) pages[round][i] = apart(PAGE);
    }
    if (is("steps")) run(THREADS, step);
    if (is("scatter")) run(1, scatter);
    if (is("hand-over")) run(2, hand_over);
    if (is("cross")) run(THREADS, cross);
    if (is("contend")) run(THREADS, contend);
    puts("done");
}
