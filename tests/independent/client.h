/* What the clients share. Each is a program of ranks, or with -DTHREADS a plain threads program.
 *
 * Settings are given as NAME=VALUE. All take folder= for their records, first= for the number of their first
 * worker, threads= and seconds=, and end early once FOLDER/stop exists. A line of the record is written before
 * the worker goes on, so a killed worker's record is whole. With mapped=1, ranks store their lines in a mapping of
 * the file, which costs no system call and outlives them as well; the file then ends in zeroes. These lines mean
 * the same in all but ledger.c:
 *
 *     W worker first workers epoch   (time + epoch is the wall clock, in microseconds)
 *     B barrier result     C round     X promise complaint     E  (a good end)
 *
 * With folder=- there are no files: only lines X, K and E are kept, on standard output, and all goes by the wall clock.
 * That suits a client which checks on the spot, where workers move between machines that share no files.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdarg.h>
#include <stddef.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
#ifdef THREADS
enum { RANKS = 0 };
#else
#include <lockclock.h>
enum { RANKS = 1 };
#endif

enum { PAGE = 4096, LINE = 512, US_PER_S = 1000000 };
enum { MOST_MAPPED = 1 << 30, GROWTH = 4 * PAGE };

struct worker {
    int id, index, file, ticks, stopping;
    long deadline, next_tick;
    uint64_t random;
    char *next, *end; /* the unused part of a mapped record */
};

static char **settings;
static int first_worker, workers, quiet;

static inline const char *setting(const char *name, const char *otherwise) {
    size_t length = strlen(name);
    for (char **each = settings; *each; each++)
        if (!strncmp(*each, name, length) && (*each)[length] == '=') return *each + length + 1;
    return otherwise;
}

static inline void configure(char **arguments) {
    settings = arguments + 1;
    first_worker = atoi(setting("first", "0"));
    quiet = !strcmp(setting("folder", "."), "-");
#ifdef THREADS
    workers = atoi(setting("threads", "8"));
#else
    workers = lockclock_ranks();
#endif
}

static inline long microseconds(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * US_PER_S + time.tv_nsec / 1000;
}

static inline long now(void) { return microseconds(quiet ? CLOCK_REALTIME : CLOCK_MONOTONIC); }

static inline uint64_t mix(uint64_t one, uint64_t other) {
    uint64_t value = (one * 0x9e3779b97f4a7c15 ^ other) * 0xd6e8feb86659fd93;
    value = (value ^ value >> 32) * 0xd6e8feb86659fd93;
    return value ^ value >> 32;
}

static inline int draw(struct worker *me, int below) { return mix(me->id + 1, ++me->random) % below; }

/* Call it before taking a lock, so that the next few lines cost nothing. */
static inline void make_room(struct worker *me) {
    static const char zeroes[GROWTH];
    if (!me->next || me->end - me->next >= 2 * LINE) return;
    if (write(me->file, zeroes, GROWTH) != GROWTH) abort();
    for (int at = 0; at < GROWTH; at += PAGE) ((volatile char *)me->end)[at] = 0;
    me->end += GROWTH;
}

/* A line counts once it has its newline, which is therefore stored last. */
static inline void append(struct worker *me, const char *line, int length) {
    if (quiet && !strchr("XKE", *line)) return;
    if (!me->next) {
        if (write(me->file, line, length) != length) abort();
        return;
    }
    if (me->end - me->next < length) make_room(me);
    memcpy(me->next, line, length - 1);
    me->next += length;
    __atomic_signal_fence(__ATOMIC_SEQ_CST);
    me->next[-1] = '\n';
    __atomic_signal_fence(__ATOMIC_SEQ_CST);
}

__attribute__((format(printf, 2, 3))) static inline void record(struct worker *me, const char *format, ...) {
    char line[LINE];
    va_list arguments;
    va_start(arguments, format);
    int length = vsnprintf(line, sizeof line, format, arguments);
    va_end(arguments);
    append(me, line, length);
}

/* Like `record`, but without the cost of printf. */
static inline void record_numbers(struct worker *me, char kind, const uint64_t *numbers, int count) {
    char line[LINE], *first = line + LINE;
    *--first = '\n';
    while (count--) {
        uint64_t rest = numbers[count];
        do *--first = '0' + rest % 10;
        while (rest /= 10);
        *--first = ' ';
    }
    *--first = kind;
    append(me, first, line + LINE - first);
}

/* A complaint starts with the promise that is broken. */
#define REQUIRE(me, holds, complaint, ...) \
    do { \
        if (!(holds)) record(me, "X " complaint "\n", ##__VA_ARGS__), exit(3); \
    } while (0)

/* A record that is there already stays as it is, so that a rank which runs twice is found out. */
static inline void map_record(struct worker *me) {
    if (lseek(me->file, 0, SEEK_END)) return;
    me->next = me->end = mmap(NULL, MOST_MAPPED, PROT_READ | PROT_WRITE, MAP_SHARED, me->file, 0);
    if (me->next == MAP_FAILED) perror("mmap"), exit(2);
    madvise(me->next, MOST_MAPPED, MADV_RANDOM);
}

static inline struct worker open_record(int index) {
    char path[PAGE];
    struct worker me = {.id = first_worker + index, .index = index, .random = now()};
    me.deadline = now() + atof(setting("seconds", "60")) * US_PER_S;
    snprintf(path, sizeof path, "%s/%d.record", setting("folder", "."), me.id);
    me.file = quiet ? STDOUT_FILENO : open(path, O_RDWR | O_CREAT | O_APPEND, 0644);
    if (me.file < 0) perror(path), exit(2);
    if (RANKS && atoi(setting("mapped", "0"))) map_record(&me);
    return me;
}

static inline struct worker enrol(int index) {
    struct worker me = open_record(index);
    record(&me, "W %d %d %d %ld\n", me.id, first_worker, workers, microseconds(CLOCK_REALTIME) - now());
    return me;
}

static inline int wants_to_stop(struct worker *me) {
    char path[PAGE];
    snprintf(path, sizeof path, "%s/stop", setting("folder", "."));
    return now() > me->deadline || !access(path, F_OK);
}

/* For clients without rounds of their own: shows ten times a second that the worker goes on, and returns
 * whether it has ever been told to stop. */
static inline int tick(struct worker *me) {
    if (now() < me->next_tick) return me->stopping;
    me->next_tick = now() + US_PER_S / 10;
    record(me, "C %d\n", ++me->ticks);
    return me->stopping |= wants_to_stop(me);
}

/* A count that lockclock cannot see, kept as the length of a file. */
static inline int tally(const char *name, int number) {
    char path[PAGE];
    snprintf(path, sizeof path, "%s/%d.%s", setting("folder", "."), number, name);
    return open(quiet ? "/dev/null" : path, O_WRONLY | O_CREAT | O_APPEND, 0644);
}

static inline long length(int file) {
    struct stat about;
    return fstat(file, &about) ? abort(), 0 : about.st_size;
}

static inline void notch(int file) {
    if (write(file, "|", 1) != 1) abort();
}

static inline void acquire(struct worker *me, pthread_mutex_t *lock) {
    REQUIRE(me, !pthread_mutex_lock(lock), "5 a reachable lock gave an error");
}

static inline void release(struct worker *me, pthread_mutex_t *lock) {
    REQUIRE(me, !pthread_mutex_unlock(lock), "1 an unlock returned an error");
}

/* Under `auto`, all three publish from then on. */
static inline void signal_under_three_mutexes(void) {
    static pthread_mutex_t locks[3];
    static pthread_cond_t handed_over;
    for (int at = 0; at < 3; at++) pthread_mutex_lock(&locks[at]);
    pthread_cond_signal(&handed_over);
    for (int at = 3; at--;) pthread_mutex_unlock(&locks[at]);
}

/* Zeroed memory that starts on a page. Only ranks have names for it, or keep it when a job is resumed. */
static inline void *shared(const char *name, size_t bytes, int kept) {
#ifdef THREADS
    uintptr_t block = (uintptr_t)calloc(1, bytes + PAGE);
    void *memory = (void *)((block + PAGE - 1) / PAGE * PAGE);
    (void)name, (void)kept;
#else
    void *memory = (kept ? lockclock_region : lockclock_scratch)(name, bytes);
#endif
    if (!memory) perror(name), exit(2);
    return memory;
}

/* Returns 0 or EOWNERDEAD. With no `barrier`, it is that of all ranks. */
static inline int meet(struct worker *me, pthread_barrier_t *barrier, long number) {
#ifdef THREADS
    int result = pthread_barrier_wait(barrier);
#else
    int result = barrier ? pthread_barrier_wait(barrier) : lockclock_barrier();
#endif
    if (result == PTHREAD_BARRIER_SERIAL_THREAD) result = 0;
    REQUIRE(me, !result || result == EOWNERDEAD, "death barrier %ld returned %d", number, result);
    record(me, "B %ld %d\n", number, result);
    return result;
}

void lockclock_handles_deaths(void) __attribute__((weak));

/* The checkers judge what a client does about its workers' deaths. */
static __attribute__((constructor)) void handle_deaths(void) {
    if (lockclock_handles_deaths) lockclock_handles_deaths();
}

static inline pthread_t start(struct worker *me, void *(*body)(void *), intptr_t index) {
    pthread_t thread;
    REQUIRE(me, !pthread_create(&thread, NULL, body, (void *)index), "progress a thread could not be created");
    return thread;
}
