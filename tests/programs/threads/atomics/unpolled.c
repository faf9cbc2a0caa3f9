/* Atomics that are plain moves, in a program with no loop that polls. The argument names one story. */
#include "../stories.h"
#include <stdatomic.h>
#include <sys/syscall.h>

enum { ROUNDS = 20, WORDS = 8192, PAGE = 4096, APART = 1 << 20, ITEMS = 100 };

static pthread_barrier_t barrier;

static void meet(void) { pthread_barrier_wait(&barrier); }

static void *apart(size_t bytes) { return (void *)(((uintptr_t)calloc(1, bytes + 2 * APART) + APART) & -(uintptr_t)PAGE); }

static void compute_for(long ms) {
    struct timespec end = after_ms(CLOCK_MONOTONIC, ms), now;
    do clock_gettime(CLOCK_MONOTONIC, &now);
    while (now.tv_sec < end.tv_sec || (now.tv_sec == end.tv_sec && now.tv_nsec < end.tv_nsec));
}

static long *data;
static atomic_long *flags[2 * ROUNDS];

static void *fill(void *unused) {
    for (long round = 0; round < 2 * ROUNDS; round++) {
        meet();
        for (int i = 0; i < WORDS; i++) data[i] = round + 1;
        atomic_store_explicit(flags[round], 1, memory_order_release);
        compute_for(20);
        meet();
        for (long later = round + 1; later < 2 * ROUNDS; later++) ((long *)flags[later])[1]++;
    }
    return unused;
}

static void look_once(void) {
    data = apart(WORDS * sizeof *data);
    for (int round = 0; round < 2 * ROUNDS; round++) flags[round] = apart(PAGE);
    pthread_barrier_init(&barrier, NULL, 2);
    pthread_t writer = start(fill, NULL);
    for (long round = 0; round < 2 * ROUNDS; round++) {
        meet();
        compute_for(round % 4 * 3);
        if (atomic_load_explicit(flags[round], memory_order_acquire))
            for (int i = 0; i < WORDS; i++) CHECK(data[i] == round + 1);
        meet();
    }
    finish(writer);
}

/* No two threads' values change the same byte of a zero, so their diffs are those of neighbours. */
static struct { _Atomic uint64_t wide; _Atomic uint32_t narrow; _Atomic uint16_t short_; volatile uint8_t own[TEAM]; } *words;

static void *store(void *argument) {
    for (long round = 1, me = (long)argument; round <= ROUNDS; round++) {
        meet();
        atomic_store_explicit(&words->wide, 1ull << 8 * me, memory_order_release);
        atomic_store_explicit(&words->narrow, 1u << 8 * (me % 4), memory_order_relaxed);
        atomic_store_explicit(&words->short_, 1u << 8 * (me % 2), memory_order_release);
        words->own[me] = round;
        meet();
        CHECK(__builtin_popcountll(words->wide) == 1 && __builtin_popcount(words->narrow) == 1 && __builtin_popcount(words->short_) == 1);
        for (int other = 0; other < TEAM; other++) CHECK(words->own[other] == round);
        meet();
        if (me == round % TEAM) memset(words, 0, sizeof *words);
    }
    return NULL;
}

static void *reset(void *unused) {
    for (int round = 0; round < ROUNDS; round++) {
        meet();
        atomic_store_explicit(&words->wide, 0, memory_order_release);
        compute_for(round % 4 * 5);
        meet();
    }
    return unused;
}

static void add_beside_a_store(void) {
    pthread_barrier_init(&barrier, NULL, 2);
    pthread_t other = start(reset, NULL);
    for (int round = 0; round < ROUNDS; round++) {
        words->wide = 256;
        meet();
        uint64_t found = words->wide++;
        meet();
        CHECK(found == 256 ? words->wide == 0 : found == 0 && words->wide == 1);
    }
    finish(other);
}

/* The race of GNU sort, which the order of stores forgives. */
static pthread_mutex_t writers = PTHREAD_MUTEX_INITIALIZER, readers = PTHREAD_MUTEX_INITIALIZER;
static volatile long *count, *items;

static void *append(void *unused) {
    for (long i = 0; i < ITEMS; i++) {
        pthread_mutex_lock(&writers);
        items[i] = i + 1, *count = i + 1;
        pthread_mutex_unlock(&writers);
        compute_for(1);
    }
    return unused;
}

static void *merge(void *unused) {
    for (long taken = 0; taken < ITEMS;) {
        pthread_mutex_lock(&readers);
        items[ITEMS]++;
        compute_for(2);
        for (long end = *count; taken < end; taken++) CHECK(items[taken] == taken + 1);
        pthread_mutex_unlock(&readers);
    }
    return unused;
}

/* Each store has half of its bytes on either page. */
static void *straddle(void *argument) {
    volatile uint64_t *word = (uint64_t *)((char *)data + PAGE - 4);
    for (long round = 0; round < ROUNDS; round++) meet(), *word = 0x0101010101010101 * ((long)argument + 1);
    return NULL;
}

/* A thread stores to a page, and then waits in some way until `main` has stored to it too. */
static int ends[2];

static void *store_and_wait(void *way) {
    char byte;
    long result = SYS_read;
    cue(way);
    items[0]++;
    if (!strcmp(way, "read")) CHECK(read(ends[0], &byte, 1) == 1);
    if (!strcmp(way, "syscall")) __asm__ volatile("syscall" : "+a"(result) : "D"(ends[0]), "S"(&byte), "d"(1) : "rcx", "r11", "memory");
    if (!strcmp(way, "compute")) for (long turn = 0; !items[2]; turn++) items[0] = turn;
    if (!strcmp(way, "libc")) while (memchr((void *)items, 0x7f, 2 * PAGE) != (void *)&items[3]) items[0] = 1;
    if (!strcmp(way, "exit")) for (;;) items[0]++;
    return NULL;
}

static void store_after_a_waiter(void) {
    char *ways[] = {"read", "syscall", "compute", "libc", "exit"};
    CHECK(pipe(ends) == 0);
    for (int way = 0; way < 5; way++) {
        items[0] = items[2] = items[3] = 0;
        pthread_t waiter = start(store_and_wait, ways[way]);
        await_cue(ways[way]);
        compute_for(20);
        items[2] = 1, items[3] = 0x7f;
        if (way < 2) CHECK(write(ends[1], "", 1) == 1);
        if (way < 4) finish(waiter);
    }
}

static void *add_by_generated_code(void *unused) {
    void (*add)(volatile long *) = mmap(NULL, PAGE, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memcpy(add, "\xf0\x48\xff\x07\xc3", 5); /* lock incq (%rdi); ret */
    meet();
    for (int i = 0; i < ITEMS; i++) add(count), compute_for(i % 10 == 0);
    return unused;
}

/* A count with its checksum. */
static uint64_t letter(uint64_t count) { return count | (count / 3 * 2654435761u | 1) << 32; }

static void *send_letters(void *unused) {
    for (uint64_t sent = 1; !*count; sent++) atomic_store_explicit(&words->wide, letter(sent), memory_order_release), usleep(100);
    return unused;
}

static void *take_letters(void *unused) {
    for (int taken = 0; taken < 4 * ITEMS;) {
        uint64_t got = atomic_exchange(&words->wide, 0);
        CHECK(!got || got == letter((uint32_t)got));
        taken += got != 0;
    }
    *count = 1;
    return unused;
}

int main(int argc, char **argv) {
    begin(argc, argv);
    words = apart(PAGE), count = apart(PAGE), items = apart(2 * PAGE);
    if (is("look")) look_once();
    if (is("add")) add_beside_a_store();
    if (is("waits")) store_after_a_waiter();
    if (is("mailbox")) {
        pthread_t first = start(send_letters, NULL), second = start(send_letters, NULL);
        finish(start(take_letters, NULL)), finish(first), finish(second);
    }
    if (is("count")) {
        pthread_t writer = start(append, NULL), reader = start(merge, NULL);
        finish(writer), finish(reader);
    }
    pthread_barrier_init(&barrier, NULL, TEAM);
    if (is("words")) team(store);
    if (is("straddle")) data = apart(2 * PAGE), team(straddle);
    if (is("generated")) {
        team(add_by_generated_code);
        CHECK(*count == TEAM * ITEMS);
    }
}
