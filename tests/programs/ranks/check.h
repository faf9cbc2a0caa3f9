/* What the ranks tests share. A program is a list of cases, and its first argument names one. */
#define _GNU_SOURCE
#include <errno.h>
#include <lockclock.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096, MEGABYTE = 1 << 20 };

static int rank, ranks;
/* The number after the case's name, or 0. */
static long size;

#define EQUAL(got, wanted) check_equal((long)(got), (long)(wanted), #got, __FILE__, __LINE__)
#define CHECK(truth) EQUAL(!!(truth), 1)
#define OK(call) EQUAL(call, 0)
#define BARRIER() OK(lockclock_barrier())

static inline void check_equal(long got, long wanted, const char *what, const char *file, int line) {
    if (got == wanted) return;
    fprintf(stderr, "%s:%d: rank %d: %s is %ld, not %ld (%m)\n", file, line, rank, what, got, wanted);
    exit(1);
}

static inline void *region(const char *name, size_t bytes) {
    void *start = lockclock_region(name, bytes);
    CHECK(start);
    return start;
}

/* The next of a repeatable series of random numbers. */
static inline uint64_t draw(uint64_t *seed) {
    *seed = *seed * 6364136223846793005u + 1442695040888963407u;
    return *seed >> 24;
}

static inline struct timespec from_now(clockid_t clock, long milliseconds) {
    struct timespec now;
    OK(clock_gettime(clock, &now));
    long nanoseconds = now.tv_nsec + milliseconds * 1000000;
    return (struct timespec){now.tv_sec + nanoseconds / 1000000000, nanoseconds % 1000000000};
}

static inline int has_passed(clockid_t clock, struct timespec moment) {
    struct timespec now = from_now(clock, 0);
    return now.tv_sec != moment.tv_sec ? now.tv_sec > moment.tv_sec : now.tv_nsec >= moment.tv_nsec;
}

struct test_case {
    const char *name;
    void (*run)(void);
};

#define CASE(name) {#name, name}

/* Every rank that gets through its case prints "ok", and leaves flushing it to the exit. */
#define MAIN(...)                                                     \
    int main(int argc, char **argv) {                                 \
        struct test_case cases[] = {__VA_ARGS__, {0}}, *it = cases;   \
        while (it->name && (argc < 2 || strcmp(it->name, argv[1]))) it++; \
        CHECK(it->name);                                              \
        size = argc > 2 ? atol(argv[2]) : 0;                          \
        rank = lockclock_rank();                                      \
        ranks = lockclock_ranks();                                    \
        it->run();                                                    \
        puts("ok");                                                   \
        return 0;                                                     \
    }
