/* packed_records HABIT WORKERS SECTIONS: records that share their pages, each under its own mutex. With -DRANKS the workers are ranks.
 * A record's words all follow from its count, and the counts add up to the sections. */
#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>
#include <unistd.h>
#ifdef RANKS
#include <lockclock.h>
#endif

enum { ROWS = 150, WORDS = 39, MOST_WORKERS = 64, CALLS = 200, CREW = 2 };

typedef struct {
    uint64_t count, words[WORDS];
} Record;

typedef struct {
    pthread_mutex_t mutex;
    Record record;
    volatile long signals;
    long double sum;
} Row;

static struct {
    Row rows[ROWS];
    _Alignas(4096) long signals[MOST_WORKERS];
    _Alignas(4096) atomic_long changes;
} *all;

static const char *habit;
static long workers, sections;
/* The row that this thread holds, and how often its handler has added to one. */
static _Thread_local Row *volatile held;
static _Thread_local volatile long signals;

static int is(const char *name) { return !strcmp(habit, name); }

static void require(int truth, const char *what) {
    if (truth) return;
    printf("WRONG: %s\n", what);
    exit(1);
}

static Record record_of(long row, uint64_t count) {
    Record record = {count};
    for (int word = 0; word < WORDS; word++) record.words[word] = count * (0x9e3779b97f4a7c15 + 2 * (row + word));
    return record;
}

static void check(long row, const Record *record) {
    Record expected = record_of(row, record->count);
    require(!memcmp(record, &expected, sizeof expected), "a record is torn");
}

__attribute__((noinline)) static void nothing(void) { __asm__ volatile("" ::: "memory"); }

static void note_signal(int number) {
    (void)number;
    if (held) held->signals++, signals++;
}

static void rewrite(long index, Row *row, int turn, int ends[2]) {
    Record *record = &row->record, copy;
    check(index, record);
    if (is("loop")) {
        for (int word = 0; word < WORDS; word++) record->words[word] += 0x9e3779b97f4a7c15 + 2 * (index + word);
        record->count++;
    } else if (is("pipe") && turn > sections * 3 / 4) {
        copy = record_of(index, record->count + 1);
        require(write(ends[1], &copy, sizeof copy) == sizeof copy, "a write has failed");
        require(read(ends[0], record, sizeof copy) == sizeof copy, "a read has failed");
    } else {
        *record = record_of(index, record->count + 1);
    }
    for (int call = 0; is("calls") && turn % 50 == 49 && call < CALLS; call++) record->words[0] ^= 1, nothing();
    for (int call = 0; is("many_calls") && turn % 100 == 99 && call < 20 * CALLS; call++) record->words[0] ^= 1, nothing();
    row->sum += 0.5L;
    errno = (int)record->count;
    nothing();
    require(errno == (int)record->count, "errno has changed");
}

static void *work(void *argument) {
    long me = (long)argument;
    unsigned short seed[3] = {1, me, 2};
    int ends[2];
    require(!is("pipe") || !pipe(ends), "there is no pipe");
    timer_t timer;
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGUSR1, ._sigev_un._tid = gettid()};
    struct itimerspec often = {{0, 2000000}, {0, 2000000}};
    int has_timer = is("handler");
    require(!has_timer || !timer_create(CLOCK_MONOTONIC, &event, &timer) && !timer_settime(timer, 0, &often, NULL), "there is no timer");
    for (int turn = 0; turn < sections; turn++) {
        if (is("atomics") && me == 0 && turn % 8 == 0) atomic_fetch_add(&all->changes, 1);
        long index = nrand48(seed) % ROWS;
        Row *row = &all->rows[index];
        pthread_mutex_lock(&row->mutex);
        held = row;
        rewrite(index, row, turn, ends);
        held = NULL;
        pthread_mutex_unlock(&row->mutex);
    }
    if (has_timer) timer_delete(timer);
    all->signals[me] = signals;
    return NULL;
}

static void run_threads(long first, long count) {
    pthread_t threads[MOST_WORKERS];
    for (long index = 0; index < count; index++) pthread_create(&threads[index], NULL, work, (void *)(first + index));
    for (long index = 0; index < count; index++) pthread_join(threads[index], NULL);
}

int main(int argc, char **argv) {
    require(argc == 4, "the arguments are missing");
    habit = argv[1], workers = atol(argv[2]), sections = atol(argv[3]);
    signal(SIGUSR1, note_signal);
#ifdef RANKS
    all = lockclock_region("all", sizeof *all);
    work((void *)(long)lockclock_rank());
    /* Its threads come once the records are bound. */
    if (is("crew")) run_threads(workers + lockclock_rank() * CREW, CREW), workers *= 1 + CREW;
    lockclock_barrier();
    if (lockclock_rank() > 0) return 0;
#else
    all = memset(aligned_alloc(4096, sizeof *all), 0, sizeof *all);
    run_threads(0, workers);
#endif
    long missing = workers * sections, signals = 0;
    for (long index = 0; index < ROWS; index++) {
        Row *row = &all->rows[index];
        check(index, &row->record);
        require(row->sum * 2 == row->record.count, "a sum is wrong");
        missing -= row->record.count, signals += row->signals;
    }
    for (long worker = 0; worker < workers; worker++) signals -= all->signals[worker];
    require(!missing && !signals, "a write is lost");
    puts("RIGHT");
}
