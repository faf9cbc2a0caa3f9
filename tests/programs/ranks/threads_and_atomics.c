/* What processes that share memory can do natively, besides taking locks in their first thread. */
#include "check.h"
#include <signal.h>
#include <sys/mman.h>
#include <threads.h>

enum { TIMES = 50 };

static struct {
    pthread_mutex_t mutex;
    pthread_once_t once;
    long count, initialised, flag, own[64][2];
    char apart[MEGABYTE];
    long data;
} *shared;

static void atomics_lose_no_update(void) {
    long private = 0;
    shared = region("shared", sizeof *shared);
    for (int i = 0; i < TIMES; i++) {
        __atomic_fetch_add(&shared->count, 1, __ATOMIC_SEQ_CST);
        __atomic_fetch_add(&private, 1, __ATOMIC_SEQ_CST);
    }
    BARRIER();
    EQUAL(shared->count, TIMES * ranks);
    EQUAL(private, TIMES);
}

static void an_atomic_flag_shows_what_came_before_it(void) {
    shared = region("shared", sizeof *shared);
    EQUAL(*(volatile long *)&shared->data, 0);
    BARRIER();
    if (rank == 0) shared->data = 42, __atomic_exchange_n(&shared->flag, 1, __ATOMIC_SEQ_CST);
    while (!__atomic_load_n(&shared->flag, __ATOMIC_ACQUIRE)) usleep(1000);
    EQUAL(shared->data, 42);
}

/* Between its sections each thread also counts without a lock, on the page that the other's sections write. */
static void *count(void *which) {
    for (int i = 0; i < TIMES; i++) {
        OK(pthread_mutex_lock(&shared->mutex));
        shared->count++;
        OK(pthread_mutex_unlock(&shared->mutex));
        for (int j = 0; j < 10000; j++) ++*(volatile long *)&shared->own[rank][(long)which];
    }
    return NULL;
}

static void two_threads_take_turns(void) {
    pthread_t second;
    shared = region("shared", sizeof *shared);
    OK(pthread_create(&second, NULL, count, (void *)1));
    count(NULL);
    OK(pthread_join(second, NULL));
    BARRIER();
    EQUAL(shared->count, 2 * TIMES * ranks);
    for (int other = 0; other < 2 * ranks; other++) EQUAL(shared->own[other / 2][other % 2], 10000 * TIMES);
}

static void initialise(void) { usleep(100000), shared->initialised++; }

static void once_runs_once(void) {
    shared = region("shared", sizeof *shared);
    BARRIER();
    OK(pthread_once(&shared->once, initialise));
    EQUAL(shared->initialised, 1);
}

/* The acquire first publishes all that, which takes longer than any deadline allows. */
static void a_timed_lock_takes_a_free_mutex_after_many_writes(void) {
    shared = region("shared", sizeof *shared);
    char *array = region("array", size * MEGABYTE);
    uint64_t seed = 1;
    if (rank > 0) return;
    for (long i = 0; i < size * MEGABYTE; i++) array[i] = draw(&seed);
    struct timespec deadline = from_now(CLOCK_REALTIME, 1);
    OK(pthread_mutex_timedlock(&shared->mutex, &deadline));
    OK(pthread_mutex_unlock(&shared->mutex));
}

static void the_last_is_killed_unnoticed(void) {
    if (size) lockclock_handles_deaths();
    if (rank == ranks - 1) raise(SIGKILL);
}

static void c11_mutexes_keep_ranks_out(void) {
    shared = region("shared", sizeof *shared);
    for (int i = 0; i < TIMES; i++) OK(mtx_lock((mtx_t *)&shared->mutex)), shared->count++, OK(mtx_unlock((mtx_t *)&shared->mutex));
    BARRIER();
    EQUAL(shared->count, TIMES * ranks);
}

/* With a size it also has a handler for the faults that the protection should cause, which must stop it. */
static void advice_and_closing_harm_nothing(void) {
    shared = region("shared", sizeof *shared);
    if (size) signal(SIGSEGV, _exit);
    for (int file = 3; file < 4096; file++) close(file);
    for (int i = 0; i < TIMES; i++) {
        OK(mprotect(shared, PAGE, PROT_READ | PROT_WRITE));
        OK(pthread_mutex_lock(&shared->mutex)), shared->count++, OK(pthread_mutex_unlock(&shared->mutex));
        OK(madvise(shared, PAGE, MADV_DONTNEED));
        OK(mprotect(shared, PAGE, PROT_READ));
    }
    BARRIER();
    EQUAL(shared->count, TIMES * ranks);
}

static void the_last_is_killed_in_the_job(void) {
    BARRIER();
    if (rank == ranks - 1) raise(SIGKILL);
    lockclock_barrier();
}

MAIN(CASE(c11_mutexes_keep_ranks_out), CASE(advice_and_closing_harm_nothing), CASE(the_last_is_killed_in_the_job),
     CASE(atomics_lose_no_update), CASE(an_atomic_flag_shows_what_came_before_it), CASE(two_threads_take_turns),
     CASE(once_runs_once), CASE(a_timed_lock_takes_a_free_mutex_after_many_writes), CASE(the_last_is_killed_unnoticed))
