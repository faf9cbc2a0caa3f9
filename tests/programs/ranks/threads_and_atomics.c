/* What processes that share memory can do natively, besides taking locks in their first thread. */
#include "check.h"
#include <signal.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <threads.h>
#include <ucontext.h>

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

static void nor_do_those_that_are_too_large_for_an_instruction(void) {
    struct totals { long count, sum, squares; } old = {}, new, *totals = region("totals", sizeof old);
    for (int i = 0; i < TIMES; i++) {
        do new = (struct totals){old.count + 1, old.sum + i, old.squares + i * i};
        while (!__atomic_compare_exchange(totals, &old, &new, 0, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST));
    }
    BARRIER();
    __atomic_load(totals, &old, __ATOMIC_SEQ_CST);
    EQUAL(old.count, TIMES * ranks);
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

enum { TABLES = 400, ENTRIES = 64 };

static struct {
    pthread_mutex_t outer, inner;
    long total, count;
    volatile long entries[ENTRIES];
} __attribute__((aligned(PAGE))) * tables;
static volatile int current;

static void *read_tables(void *pause) {
    for (int table; (table = current) < TABLES;) {
        for (int i = 0; i < ENTRIES; i++) EQUAL(tables[table].entries[i], 7);
        if (pause) usleep((long)pause);
    }
    return NULL;
}

static pthread_t start_reader(long pause) {
    pthread_t reader;
    tables = region("tables", TABLES * sizeof *tables);
    for (int i = 0; i < TABLES * ENTRIES && rank == 0; i++) tables[i / ENTRIES].entries[i % ENTRIES] = 7;
    BARRIER();
    OK(pthread_create(&reader, NULL, read_tables, (void *)pause));
    return reader;
}

static void a_thread_that_only_reads_changes_nothing(void) {
    pthread_t reader = start_reader(0);
    for (int table = 0; table < TABLES; current = ++table) {
        usleep(1000);
        OK(pthread_mutex_lock(&tables[table].outer));
        tables[table].total++;
        OK(pthread_mutex_unlock(&tables[table].outer));
    }
    OK(pthread_join(reader, NULL));
    BARRIER();
    for (int table = 0; table < TABLES; table++) EQUAL(tables[table].total, ranks), EQUAL(tables[table].entries[0], 7);
}

static void a_thread_reads_beside_nested_sections(void) {
    pthread_t reader = start_reader(100);
    for (int i = 0; i < TIMES; i++) {
        OK(pthread_mutex_lock(&tables->outer));
        tables->total++;
        OK(pthread_mutex_lock(&tables->inner));
        for (int j = 0; j < 20; j++) tables->count += tables->entries[j];
        usleep(500);
        OK(pthread_mutex_unlock(&tables->inner));
        OK(pthread_mutex_unlock(&tables->outer));
    }
    current = TABLES;
    OK(pthread_join(reader, NULL));
    BARRIER();
    EQUAL(tables->total, TIMES * ranks);
    EQUAL(tables->count, 7 * 20 * TIMES * ranks);
}

/* The inner mutex hands over what is written under the outer one. */
static void a_thread_that_reads_beside_held_back_bytes_uncovers_none(void) {
    pthread_t reader = start_reader(0);
    for (int round = 1; round <= TIMES && rank == 0; round++) {
        OK(pthread_mutex_lock(&tables->outer));
        tables->total = round;
        OK(pthread_mutex_lock(&tables->inner));
        tables->count = round;
        OK(pthread_mutex_unlock(&tables->inner));
        usleep(3000);
        OK(pthread_mutex_unlock(&tables->outer));
    }
    for (long round = 0; round < TIMES && rank == 1;) {
        OK(pthread_mutex_lock(&tables->inner));
        round = tables->count;
        OK(pthread_mutex_unlock(&tables->inner));
        usleep(200);
        CHECK(tables->total >= round);
    }
    current = TABLES;
    OK(pthread_join(reader, NULL));
}

static _Atomic long ticks;

static void tick(union sigval unused) { (void)unused, ticks++; }

static void *tick_later(void *awaited) {
    int number;
    if (awaited) OK(sigwait(awaited, &number));
    while (!current) usleep(1000);
    ticks++;
    return NULL;
}

/* The two threads that come first are older than the rank's part in the job. */
static pthread_t early[2];

__attribute__((constructor)) static void start_early_threads(int count, char **words) {
    static sigset_t all, before;
    if (count < 2 || strcmp(words[1], "private_atomics_work_where_signals_are_blocked")) return;
    sigfillset(&all);
    OK(pthread_sigmask(SIG_BLOCK, &all, &before));
    OK(pthread_create(&early[0], NULL, tick_later, NULL));
    OK(pthread_create(&early[1], NULL, tick_later, &all));
    OK(pthread_sigmask(SIG_SETMASK, &before, NULL));
}

static void private_atomics_work_where_signals_are_blocked(void) {
    sigset_t all;
    sigfillset(&all);
    region("unused", PAGE);
    current = 1;
    OK(pthread_kill(early[1], SIGUSR1));
    OK(pthread_join(early[0], NULL));
    OK(pthread_join(early[1], NULL));

    pthread_t thread;
    pthread_attr_t attributes;
    OK(pthread_attr_init(&attributes));
    OK(pthread_attr_setsigmask_np(&attributes, &all));
    OK(pthread_create(&thread, &attributes, tick_later, NULL));
    OK(pthread_join(thread, NULL));

    timer_t timer;
    OK(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_THREAD, .sigev_notify_function = tick}, &timer));
    OK(timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1}, NULL));
    while (ticks < 4) usleep(1000);

    int status;
    pid_t child = fork();
    if (child == 0) {
        for (int number = 1; number < 32; number++) signal(number, SIG_DFL);
        sigprocmask(SIG_BLOCK, &all, NULL);
        _exit(++ticks);
    }
    EQUAL(waitpid(child, &status, 0), child);
    EQUAL(WEXITSTATUS(status), 5);
    /* This needs the signal that the runtime has borrowed from libc. */
    OK(setgid(getgid()));
}

static void add_tick() { ticks++; }

static int status_of(pid_t child) {
    int status;
    EQUAL(waitpid(child, &status, 0), child);
    return status;
}

static void private_atomics_work_in_contexts_and_handlers_with_full_masks(void) {
    static char stack[MEGABYTE];
    static ucontext_t caller, coroutine;
    region("unused", PAGE);
    OK(getcontext(&coroutine));
    coroutine.uc_stack = (stack_t){.ss_sp = stack, .ss_size = sizeof stack}, coroutine.uc_link = &caller;
    sigfillset(&coroutine.uc_sigmask);
    makecontext(&coroutine, add_tick, 0);
    OK(swapcontext(&caller, &coroutine));
    pid_t child = fork();
    if (child == 0) {
        struct sigaction action = {.sa_handler = add_tick};
        sigfillset(&action.sa_mask);
        OK(sigaction(SIGUSR1, &action, NULL));
        /* What a child of vfork resets is its own. */
        pid_t grandchild = vfork();
        if (grandchild == 0) signal(SIGUSR1, SIG_DFL), _exit(0);
        OK(status_of(grandchild));
        raise(SIGUSR1);
        _exit(ticks);
    }
    EQUAL(status_of(child), 2 << 8);
}

static void *ignore_broken_pipes(void *unused) {
    while (!current) signal(SIGPIPE, SIG_IGN);
    return unused;
}

static void children_reset_signals_while_a_thread_sets_one(void) {
    pthread_t thread;
    region("unused", PAGE);
    OK(pthread_create(&thread, NULL, ignore_broken_pipes, NULL));
    for (int i = 0; i < 200; i++) {
        pid_t child = fork();
        for (int number = 1; number < 32 && child == 0; number++) signal(number, SIG_DFL);
        if (child == 0) _exit(0);
        OK(status_of(child));
    }
    current = 1;
    OK(pthread_join(thread, NULL));
}

static struct {
    pthread_mutex_t mutexes[3];
    pthread_rwlock_t table;
    pthread_cond_t changed;
    long counts[3], stage;
} *locks;

static void *try_beside_main(void *unused) {
    EQUAL(pthread_mutex_trylock(&locks->mutexes[0]), EBUSY);
    OK(pthread_rwlock_trywrlock(&locks->table));
    OK(pthread_rwlock_unlock(&locks->table));
    OK(pthread_mutex_trylock(&locks->mutexes[1]));
    EQUAL(pthread_mutex_trylock(&locks->mutexes[1]), EBUSY);
    current = 1;
    /* This is free only while main waits. */
    OK(pthread_mutex_lock(&locks->mutexes[0]));
    locks->stage = 1;
    OK(pthread_cond_signal(&locks->changed));
    OK(pthread_mutex_unlock(&locks->mutexes[0]));
    OK(pthread_mutex_unlock(&locks->mutexes[1]));
    return unused;
}

static void a_try_takes_a_free_mutex_while_another_thread_holds_one(void) {
    pthread_t thread;
    locks = region("locks", sizeof *locks);
    OK(pthread_mutex_lock(&locks->mutexes[0]));
    OK(pthread_create(&thread, NULL, try_beside_main, NULL));
    while (!current) usleep(1000);
    while (!locks->stage) OK(pthread_cond_wait(&locks->changed, &locks->mutexes[0]));
    OK(pthread_mutex_unlock(&locks->mutexes[0]));
    OK(pthread_join(thread, NULL));
}

/* Takes one of the first two mutexes, by turns with a try, and then the third. */
static void *try_and_count(void *which) {
    for (int i = 0; i < 2 * TIMES; i++) {
        int first = (i / 2 + (long)which) % 2;
        if (i % 2) OK(pthread_mutex_lock(&locks->mutexes[first]));
        else while (pthread_mutex_trylock(&locks->mutexes[first])) usleep(100);
        locks->counts[first]++;
        OK(pthread_mutex_lock(&locks->mutexes[2]));
        locks->counts[2]++;
        OK(pthread_mutex_unlock(&locks->mutexes[2]));
        OK(pthread_mutex_unlock(&locks->mutexes[first]));
    }
    return NULL;
}

static void threads_that_try_count_exactly(void) {
    pthread_t threads[3];
    locks = region("locks", sizeof *locks);
    for (long i = 0; i < 3; i++) OK(pthread_create(&threads[i], NULL, try_and_count, (void *)i));
    for (long i = 0; i < 3; i++) OK(pthread_join(threads[i], NULL));
    BARRIER();
    for (int i = 0; i < 3; i++) EQUAL(locks->counts[i], (i == 2 ? 6 : 3) * TIMES * ranks);
}

static void *serve_by_tries(void *mutex) {
    while (!current) {
        if (!pthread_mutex_trylock(mutex)) usleep(2000), OK(pthread_mutex_unlock(mutex));
        usleep(100);
    }
    return NULL;
}

static void threads_that_try_keep_nobody_from_a_barrier(void) {
    enum { THREADS = 6 };
    pthread_t threads[THREADS];
    pthread_mutex_t *mutexes = region("mutexes", THREADS * ranks * sizeof *mutexes);
    for (int i = 0; i < THREADS; i++) OK(pthread_create(&threads[i], NULL, serve_by_tries, &mutexes[rank * THREADS + i]));
    for (int i = 0; i < 20; i++) usleep(10000), BARRIER();
    current = 1;
    for (int i = 0; i < THREADS; i++) OK(pthread_join(threads[i], NULL));
}

static void *hold_for_a_while(void *unused) {
    OK(pthread_mutex_trylock(&locks->mutexes[1]));
    current = 1;
    usleep(300000);
    OK(pthread_mutex_unlock(&locks->mutexes[1]));
    return unused;
}

/* Rank 0 gets the mutex only once rank 1 has given it up by waiting. */
static void another_threads_try_wakes_no_waiter(void) {
    pthread_t thread;
    locks = region("locks", sizeof *locks);
    if (rank == 1) OK(pthread_mutex_lock(&locks->mutexes[0]));
    BARRIER();
    if (rank == 0) {
        usleep(600000);
        OK(pthread_mutex_lock(&locks->mutexes[0]));
        locks->stage = 1;
        OK(pthread_cond_signal(&locks->changed));
    } else {
        OK(pthread_create(&thread, NULL, hold_for_a_while, NULL));
        while (!current) usleep(1000);
        OK(pthread_cond_wait(&locks->changed, &locks->mutexes[0]));
        EQUAL(locks->stage, 1);
        OK(pthread_join(thread, NULL));
    }
    OK(pthread_mutex_unlock(&locks->mutexes[0]));
}

static void *set_up(void *unused) {
    shared = region("shared", sizeof *shared);
    return unused;
}

static void a_flag_is_seen_after_the_thread_that_got_its_region_has_ended(void) {
    pthread_t thread;
    OK(pthread_create(&thread, NULL, set_up, NULL));
    OK(pthread_join(thread, NULL));
    EQUAL(__atomic_load_n(&shared->flag, __ATOMIC_ACQUIRE), 0);
    BARRIER();
    if (rank == 0) usleep(100000), __atomic_exchange_n(&shared->flag, 1, __ATOMIC_SEQ_CST);
    while (!__atomic_load_n(&shared->flag, __ATOMIC_ACQUIRE)) usleep(1000);
}

static void *need_waiters_mutex(void *unused) {
    OK(pthread_mutex_trylock(&locks->mutexes[1]));
    current = 1;
    OK(pthread_mutex_lock(&locks->mutexes[0]));
    locks->counts[0] = 1;
    OK(pthread_mutex_unlock(&locks->mutexes[0]));
    /* With a size it keeps its mutex until the waiter is awake. */
    while (size && current == 1) usleep(1000);
    OK(pthread_mutex_unlock(&locks->mutexes[1]));
    return unused;
}

/* Rank 0 signals only well after rank 1's second thread has had the mutex. */
static void a_thread_that_has_tried_and_needs_the_mutex_wakes_no_waiter(void) {
    pthread_t thread;
    locks = region("locks", sizeof *locks);
    for (long seen = 0; rank == 0 && seen < 20; usleep(5000)) {
        OK(pthread_mutex_lock(&locks->mutexes[0]));
        if ((seen += locks->counts[0]) == 20) locks->stage = 1, OK(pthread_cond_signal(&locks->changed));
        OK(pthread_mutex_unlock(&locks->mutexes[0]));
    }
    if (rank == 0) return;
    OK(pthread_mutex_lock(&locks->mutexes[0]));
    OK(pthread_create(&thread, NULL, need_waiters_mutex, NULL));
    while (!current) usleep(1000);
    OK(pthread_cond_wait(&locks->changed, &locks->mutexes[0]));
    EQUAL(locks->stage, 1);
    current = 2;
    OK(pthread_mutex_unlock(&locks->mutexes[0]));
    OK(pthread_join(thread, NULL));
}

/* Its section lasts until the first thread has stored. With a size it lasts for ever. */
static void *report(void *goes_on) {
    do {
        OK(pthread_mutex_lock(&locks->mutexes[1]));
        locks->counts[1]++;
        if (!current) current = 1;
        do usleep(50000);
        while (current == 1 || size);
        OK(pthread_mutex_unlock(&locks->mutexes[1]));
    } while (goes_on);
    return NULL;
}

static void store_during_anothers_section(void *goes_on) {
    pthread_t thread;
    shared = region("shared", sizeof *shared), locks = region("locks", sizeof *locks);
    EQUAL(*(volatile long *)&shared->data, 0);
    BARRIER();
    if (rank > 0) return;
    OK(pthread_create(&thread, NULL, report, goes_on));
    while (!current) usleep(1000);
    *(volatile long *)&shared->data = 42;
    current = 2;
}

static void an_exit_keeps_what_was_stored_during_anothers_section(void) {
    store_during_anothers_section(&shared);
    if (rank > 0) BARRIER(), EQUAL(shared->data, 42);
}

static void a_mutex_passes_on_what_was_stored_during_anothers_section(void) {
    store_during_anothers_section(NULL);
    for (long is_ready = 0; !is_ready; usleep(1000)) {
        OK(pthread_mutex_lock(&locks->mutexes[0]));
        is_ready = locks->stage |= rank == 0;
        OK(pthread_mutex_unlock(&locks->mutexes[0]));
    }
    EQUAL(shared->data, 42);
    /* Nothing else may publish until the other has looked. */
    for (long seen = 0; seen < ranks; usleep(1000)) {
        OK(pthread_mutex_lock(&locks->mutexes[0]));
        seen = locks->counts[0] += !seen;
        OK(pthread_mutex_unlock(&locks->mutexes[0]));
    }
}

/* Two ranks each store a flag. Their neighbours each wait for that one, and then load the other. */
static void all_see_two_atomic_stores_in_one_order(void) {
    enum { ROUNDS = 60 };
    struct { _Alignas(PAGE) _Atomic long flag; char missed[ROUNDS + 1]; } *sides = region("sides", 2 * sizeof *sides);
    for (long round = 1, side = rank / 2; round <= ROUNDS; round++) {
        long other = sides[!side].flag;
        BARRIER();
        if (rank % 2 == 0) sides[side].flag = round;
        for (long turns = 0; rank % 2 && sides[side].flag != round; turns++) current = turns;
        if (rank % 2) other = sides[!side].flag;
        BARRIER();
        if (rank % 2) sides[side].missed[round] = other != round;
    }
    BARRIER();
    for (int round = 1; round <= ROUNDS; round++) CHECK(!sides[0].missed[round] || !sides[1].missed[round]);
}

/* On a slow link the others stand still for much of each addition. */
static void the_others_are_killed_as_they_count(void) {
    _Atomic long *count = region("count", sizeof *count);
    BARRIER();
    if (rank > 0) {
        timer_t timer;
        ++*count;
        OK(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGKILL}, &timer));
        OK(timer_settime(timer, 0, &(struct itimerspec){.it_value = {rank / 2, 1 + rank * 137000000L % 1000000000}}, NULL));
        for (;;) ++*count;
    }
    for (int other = 1; other < ranks; other++)
        while (lockclock_alive(other)) current = *count, usleep(10000);
    long seen = *count;
    CHECK(seen >= ranks - 1 && (*count)++ == seen);
}

static void *count_until_told(void *word) {
    long made = 0;
    for (current = 1; current == 1; made++) ++*(volatile long *)word;
    return (void *)made;
}

/* The page is a private copy before the thread begins, and each barrier takes that back. */
static void a_thread_that_has_never_faulted_loses_no_store(void) {
    struct { _Alignas(PAGE) pthread_mutex_t mutex; long started, step, count; } *slots = region("slots", ranks * sizeof *slots);
    pthread_t thread;
    void *made;
    for (int i = 0; i < 3; i++) OK(pthread_mutex_lock(&slots[rank].mutex)), slots[rank].started++, OK(pthread_mutex_unlock(&slots[rank].mutex));
    OK(pthread_create(&thread, NULL, count_until_told, &slots[rank].count));
    while (!current) usleep(1000);
    for (int i = 0; i < 10; i++) slots[(rank + 1) % ranks].step++, BARRIER();
    current = 2;
    OK(pthread_join(thread, &made));
    BARRIER();
    EQUAL(slots[rank].count, made);
}

enum { CELLS = 1 << 18 };
static const long STEP = 0x0101010101;

static void *sweep_until_told(void *cells) {
    for (; current >= 0; __atomic_fetch_add(&ticks, 1, __ATOMIC_RELAXED))
        for (int i = 0; i < CELLS; i++) {
            ((volatile long *)cells)[i] += STEP;
            for (int work = 0; work < 30; work++) __asm__ volatile("");
        }
    return NULL;
}

static void a_thread_loses_no_store_at_anothers_large_unlock(void) {
    long *cells = region("cells", CELLS * sizeof *cells);
    pthread_t thread;
    locks = region("locks", sizeof *locks);
    OK(pthread_create(&thread, NULL, sweep_until_told, cells));
    for (int i = 0; i < 10; i++) {
        OK(pthread_mutex_lock(&locks->mutexes[0]));
        for (long sweeps = ticks; ticks < sweeps + 2;) usleep(1000);
        OK(pthread_mutex_unlock(&locks->mutexes[0]));
    }
    current = -1;
    OK(pthread_join(thread, NULL));
    for (int i = 0; i < CELLS; i++) EQUAL(cells[i], ticks * STEP);
}

enum { ROWS = 400 };

struct table {
    pthread_mutex_t mutex;
    struct { _Alignas(2 * PAGE) volatile long version; } rows[ROWS];
};

/* With a size it stands still in its first section. */
static void *rewrite_for_ever(void *argument) {
    for (struct table *table = argument;; OK(pthread_mutex_unlock(&table->mutex))) {
        OK(pthread_mutex_lock(&table->mutex));
        for (int row = 0; row < ROWS; row++) {
            table->rows[row].version++, current = row;
            while (size && row == 10) pause();
            for (int work = 0; work < 2000; work++) __asm__ volatile("");
        }
    }
    return NULL;
}

static void an_exit_leaves_no_part_of_anothers_section(void) {
    struct table *all = region("tables", ranks * sizeof *all);
    pthread_t thread;
    if (rank > 0) {
        OK(pthread_create(&thread, NULL, rewrite_for_ever, &all[rank]));
        while (current < 10) usleep(100);
        return;
    }
    BARRIER();
    for (struct table *table = all + 1; table < all + ranks; table++) {
        OK(pthread_mutex_lock(&table->mutex));
        for (int row = 0; row < ROWS; row++) EQUAL(table->rows[row].version, size ? 0 : table->rows[0].version);
        OK(pthread_mutex_unlock(&table->mutex));
    }
}

static void *add_for_ever(void *unused) {
    for (;;) current = 1, __atomic_fetch_add(&shared->own[rank][0], 1, __ATOMIC_SEQ_CST);
    return unused;
}

static void an_exit_during_anothers_atomic_holds_no_rank_up(void) {
    pthread_t thread;
    shared = region("shared", sizeof *shared);
    BARRIER();
    if (rank > 0) OK(pthread_create(&thread, NULL, add_for_ever, NULL)), usleep(20000 + 1300 * rank);
    else BARRIER(), __atomic_fetch_add(&shared->count, 1, __ATOMIC_SEQ_CST);
}

MAIN(CASE(an_exit_during_anothers_atomic_holds_no_rank_up), CASE(an_exit_leaves_no_part_of_anothers_section),
     CASE(a_thread_that_has_never_faulted_loses_no_store), CASE(a_thread_loses_no_store_at_anothers_large_unlock),
     CASE(a_thread_that_has_tried_and_needs_the_mutex_wakes_no_waiter), CASE(all_see_two_atomic_stores_in_one_order),
     CASE(the_others_are_killed_as_they_count),
     CASE(an_exit_keeps_what_was_stored_during_anothers_section), CASE(a_mutex_passes_on_what_was_stored_during_anothers_section),
     CASE(a_flag_is_seen_after_the_thread_that_got_its_region_has_ended),
     CASE(threads_that_try_keep_nobody_from_a_barrier), CASE(another_threads_try_wakes_no_waiter),
     CASE(private_atomics_work_in_contexts_and_handlers_with_full_masks), CASE(children_reset_signals_while_a_thread_sets_one),
     CASE(a_try_takes_a_free_mutex_while_another_thread_holds_one), CASE(threads_that_try_count_exactly),
     CASE(a_thread_that_only_reads_changes_nothing), CASE(a_thread_reads_beside_nested_sections),
     CASE(a_thread_that_reads_beside_held_back_bytes_uncovers_none), CASE(private_atomics_work_where_signals_are_blocked),
     CASE(c11_mutexes_keep_ranks_out), CASE(advice_and_closing_harm_nothing), CASE(the_last_is_killed_in_the_job),
     CASE(atomics_lose_no_update), CASE(an_atomic_flag_shows_what_came_before_it), CASE(two_threads_take_turns),
     CASE(nor_do_those_that_are_too_large_for_an_instruction),
     CASE(once_runs_once), CASE(a_timed_lock_takes_a_free_mutex_after_many_writes), CASE(the_last_is_killed_unnoticed))
