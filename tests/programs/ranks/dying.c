/* Rank 1 is killed in a section, of which rank 0 must then find nothing. */
#include "check.h"
#include <signal.h>

static struct {
    pthread_mutex_t outer, inner;
    char apart[PAGE - 2 * sizeof(pthread_mutex_t)];
    volatile long word, visits;
    volatile int from, logged, to;
} *shared;

static void await_death(void) {
    while (lockclock_alive(1)) usleep(10000);
    OK(pthread_mutex_lock(&shared->outer));
}

/* It scribbles wherever the runtime has the node's memory mapped for its own use. */
static void a_stray_store_goes_with_it(void) {
    const long saved = 0x5A7ED5A7;
    shared = region("shared", sizeof *shared);
    for (int i = 0; i < 100 && rank == 1; i++) {
        OK(pthread_mutex_lock(&shared->outer));
        shared->word = saved, shared->visits++;
        OK(pthread_mutex_unlock(&shared->outer));
    }
    if (rank == 1) {
        OK(pthread_mutex_lock(&shared->outer));
        shared->word = 1;
        char line[300];
        long *start, *end;
        for (FILE *maps = fopen("/proc/self/maps", "r"); fgets(line, sizeof line, maps);) {
            if (!strstr(line, "rw-s") || !strstr(line, "lockclock-image") || sscanf(line, "%p-%p", &start, &end) != 2) continue;
            for (long *it = start; it < end && (uintptr_t)it >> 40 != (uintptr_t)shared >> 40; it += PAGE / sizeof *it)
                if (*it == saved) *it = 666;
        }
        raise(SIGKILL);
    }
    await_death();
    EQUAL(shared->word, saved);
    OK(pthread_mutex_unlock(&shared->outer));
}

static void a_long_inner_section_saves_no_neighbour(void) {
    shared = region("shared", sizeof *shared);
    if (rank == 1) {
        OK(pthread_mutex_lock(&shared->outer));
        shared->from -= 5, shared->to += 5;
        OK(pthread_mutex_lock(&shared->inner));
        for (int i = 0; i < 5000; i++) shared->logged++;
        OK(pthread_mutex_unlock(&shared->inner));
        raise(SIGKILL);
    }
    await_death();
    OK(pthread_mutex_lock(&shared->inner));
    CHECK(shared->from == 0 && shared->to == 0 && shared->logged == 5000);
    OK(pthread_mutex_unlock(&shared->inner));
    OK(pthread_mutex_unlock(&shared->outer));
}

/* Only its last store is beside the outer section's bytes. That is to a counter whose upper byte it leaves as the outer one has. */
static void a_late_store_of_an_inner_section_is_seen_exactly(void) {
    shared = region("shared", sizeof *shared);
    if (rank == 1) {
        long sum = 0;
        OK(pthread_mutex_lock(&shared->outer));
        shared->from -= 5, shared->to += 5, shared->word = 0x100;
        OK(pthread_mutex_lock(&shared->inner));
        for (int i = 0; i < 5000; i++) shared->visits++;
        for (int i = 0; i < 100000000; i++) sum += shared->to;
        EQUAL(sum, 500000000);
        shared->logged++, shared->word++;
        OK(pthread_mutex_unlock(&shared->inner));
        shared->visits = 0;
        raise(SIGKILL);
    }
    await_death();
    OK(pthread_mutex_lock(&shared->inner));
    CHECK(shared->from == 0 && shared->to == 0 && shared->logged == 1 && shared->visits == 5000 && shared->word == 0x101);
    OK(pthread_mutex_unlock(&shared->inner));
    OK(pthread_mutex_unlock(&shared->outer));
}

/* The first rank goes on with a spare. */
static void a_new_barrier_in_cleared_memory_knows_of_no_death(void) {
    struct { pthread_barrier_t barrier; long result; } *team = region("team", sizeof *team);
    lockclock_handles_deaths();
    if (rank == 0) OK(pthread_barrier_init(&team->barrier, NULL, 2));
    BARRIER();
    if (rank < 2) CHECK(pthread_barrier_wait(&team->barrier) <= 0);
    if (rank == 1) raise(SIGKILL);
    EQUAL(lockclock_barrier(), EOWNERDEAD);
    if (rank == 0) memset(team, 0, sizeof *team), OK(pthread_barrier_init(&team->barrier, NULL, 2));
    BARRIER();
    if (rank == 2) team->result = 42;
    CHECK(pthread_barrier_wait(&team->barrier) <= 0);
    EQUAL(team->result, 42);
}

/* Readers keep meeting at the lock's gate, and then ask whether there is a writer. Only one that has waited for half a second may fail. */
static void read_among_readers(pthread_rwlock_t *lock) {
    enum { TRIES = 100 };
    int failures = 0;
    for (int i = 0; i < TRIES; i++) {
        struct timespec now = from_now(CLOCK_REALTIME, 0);
        if (pthread_rwlock_timedrdlock(lock, &now) == 0) OK(pthread_rwlock_unlock(lock));
        else failures += !has_passed(CLOCK_REALTIME, (struct timespec){now.tv_sec + (now.tv_nsec >= 600000000), (now.tv_nsec + 400000000) % 1000000000});
    }
    EQUAL(failures, 0);
}

static void a_dead_writer_keeps_no_timed_reader_out(void) {
    pthread_rwlock_t *lock = region("lock", sizeof *lock);
    lockclock_handles_deaths();
    if (rank == 1) OK(pthread_rwlock_wrlock(lock)), raise(SIGKILL);
    EQUAL(lockclock_barrier(), EOWNERDEAD);
    read_among_readers(lock);
}

/* They are more than the lock has names for. */
static void nor_do_many(void) {
    pthread_rwlock_t *lock = region("lock", sizeof *lock);
    lockclock_handles_deaths();
    if (rank >= 4) OK(pthread_rwlock_wrlock(lock)), raise(SIGKILL);
    EQUAL(lockclock_barrier(), EOWNERDEAD);
    read_among_readers(lock);
}

static void a_new_barrier_in_cleared_memory_knows_no_old_member(void) {
    pthread_barrier_t *barrier = region("barrier", sizeof *barrier);
    lockclock_handles_deaths();
    for (int other = 1; other <= 2; other++) {
        if (rank == 0) memset(barrier, 0, sizeof *barrier), OK(pthread_barrier_init(barrier, NULL, 2));
        BARRIER();
        if (other == 2 && rank == 1) raise(SIGKILL);
        EQUAL(lockclock_barrier(), other == 2 ? EOWNERDEAD : 0);
        if (rank == 0 || rank == other) CHECK(pthread_barrier_wait(barrier) <= 0);
        BARRIER();
    }
}

MAIN(CASE(nor_do_many), CASE(a_new_barrier_in_cleared_memory_knows_no_old_member),
     CASE(a_dead_writer_keeps_no_timed_reader_out), CASE(a_new_barrier_in_cleared_memory_knows_of_no_death),
     CASE(a_late_store_of_an_inner_section_is_seen_exactly), CASE(a_stray_store_goes_with_it), CASE(a_long_inner_section_saves_no_neighbour))
