/* Ranks that hand data over by release stores, and wait for those in loops. No instruction here changes a word atomically but a spin lock's. */
#include "check.h"
#include <sched.h>
#include <fcntl.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/stat.h>

enum { WORDS = 4096, ROUNDS = 10 };

static struct {
    long flag, taken, lock, count;
    _Alignas(PAGE) long wants[2][PAGE / sizeof(long)];
    char apart[MEGABYTE];
    volatile long data[WORDS];
} *shared;

#define LOAD(word) __atomic_load_n(&shared->word, __ATOMIC_ACQUIRE)
#define STORE(word, value) __atomic_store_n(&shared->word, value, __ATOMIC_RELEASE)

static void check_data(long round) {
    for (int i = 0; i < WORDS; i++) EQUAL(shared->data[i], round);
}

static void fill_data(long round) {
    for (int i = 0; i < WORDS; i++) shared->data[i] = round;
}

static void begin(void) {
    shared = region("shared", sizeof *shared);
    check_data(0);
    BARRIER();
}

/* By turns the two spin, yield and sleep as they wait. */
static void hand_data_to_and_fro(void) {
    begin();
    for (long round = 1; round <= ROUNDS; round++) {
        if (round % 2 == rank) {
            fill_data(round), STORE(flag, round);
            continue;
        }
        if (round % 3 == 0) while (LOAD(flag) < round) {}
        if (round % 3 == 1) while (LOAD(flag) < round) sched_yield();
        if (round % 3 == 2) while (LOAD(flag) < round) usleep(1000);
        check_data(round);
    }
}

/* The reader looks just once, when a file tells it that the flag has been stored. Its writer then waits in a system call. */
static void are_seen_only_after_their_data(void) {
    begin();
    if (rank == 0) fill_data(1), STORE(flag, 1), fclose(fopen("stored", "w"));
    while (access(rank == 0 ? "seen" : "stored", F_OK)) usleep(1000);
    if (LOAD(flag)) check_data(1);
    fclose(fopen("seen", "w"));
}

static void give_a_spin_lock_back(void) {
    begin();
    for (int i = 0; i < ROUNDS; i++) {
        while (__atomic_exchange_n(&shared->lock, 1, __ATOMIC_ACQUIRE))
            while (LOAD(lock)) sched_yield();
        check_data(shared->count), fill_data(++shared->count);
        STORE(lock, 0);
    }
    BARRIER();
    EQUAL(shared->count, ROUNDS * ranks);
}

/* With a size it makes so many more rounds, and the fence is a locked instruction on a local variable. */
static void come_before_a_load_that_follows_a_fence(void) {
    begin();
    for (long round = 1; round <= ROUNDS + size; round++) {
        CHECK(LOAD(wants[!rank][0]) < round);
        BARRIER();
        STORE(wants[rank][0], round);
        unsigned char unused = 0;
        if (size) __asm__ volatile("lock notb %0" : "+m"(unused) : : "memory");
        else __atomic_thread_fence(__ATOMIC_SEQ_CST);
        long has_seen = LOAD(wants[!rank][0]) == round;
        BARRIER();
        shared->data[rank] = has_seen;
        BARRIER();
        CHECK(shared->data[0] || shared->data[1]);
    }
}

static void *add(void *unused) {
    OK(pthread_mutex_lock((pthread_mutex_t *)shared->apart)), shared->count++, OK(pthread_mutex_unlock((pthread_mutex_t *)shared->apart));
    return unused;
}

static void are_not_lost_when_a_thread_begins(void) {
    pthread_t thread;
    begin();
    shared->data[rank] = 1;
    OK(pthread_create(&thread, NULL, add, NULL));
    shared->data[rank]++;
    OK(pthread_join(thread, NULL));
    BARRIER();
    EQUAL(shared->count, ranks);
    for (int other = 0; other < ranks; other++) EQUAL(shared->data[other], 2);
}

static void show_what_a_section_has_written(void) {
    begin();
    pthread_mutex_t *mutex = (pthread_mutex_t *)shared->apart;
    if (rank == 0) OK(pthread_mutex_lock(mutex)), fill_data(1), OK(pthread_mutex_unlock(mutex)), STORE(flag, 1);
    while (!LOAD(flag)) usleep(1000);
    check_data(1);
}

static void save_no_part_of_a_section(void) {
    begin();
    pthread_mutex_t *mutex = (pthread_mutex_t *)shared->apart;
    if (rank == 1) BARRIER();
    OK(pthread_mutex_lock(mutex));
    if (rank == 0) fill_data(1), usleep(1000);
    else check_data(0);
}

static void raise_flag(int number) { STORE(flag, number); }

static void are_shown_by_a_handler_that_returns_into_a_read(void) {
    char byte = 0;
    mkfifo("answers", 0600);
    int answers = open("answers", O_RDWR);
    begin();
    if (rank == 0) signal(SIGALRM, raise_flag), ualarm(300000, 0), EQUAL(read(answers, &byte, 1), 1);
    while (!LOAD(flag)) usleep(1000);
    if (rank == 1) EQUAL(write(answers, &byte, 1), 1);
}

/* It goes on until there is a file called "enough". */
static void go_on_taking_turns(void) {
    begin();
    for (long round = 1; !LOAD(taken); round++) {
        if (round % 2 == rank) {
            if (!access("enough", F_OK)) STORE(taken, 1);
            fill_data(round), STORE(flag, round);
        } else {
            while (LOAD(flag) < round && !LOAD(taken)) usleep(1000);
            if (!LOAD(taken)) check_data(round);
        }
    }
}

/* All but two ranks store to the flag's page until they are killed. Some then have that page, and some hold the others. */
static void go_on_after_their_writers_deaths(void) {
    begin();
    if (rank > 1) {
        timer_t timer;
        OK(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGKILL}, &timer));
        OK(timer_settime(timer, 0, &(struct itimerspec){.it_value = {rank / 3, 1 + rank * 137000000L % 1000000000}}, NULL));
        for (long turn = 0;; turn++) STORE(count, turn), usleep(1000);
    }
    for (int other = 2; other < ranks; other++)
        while (lockclock_alive(other)) STORE(taken, LOAD(count)), usleep(10000);
    if (rank == 0) fill_data(1), STORE(flag, 1);
    while (!LOAD(flag)) usleep(1000);
    check_data(1);
}

static void compute_until(const char *file) {
    while (access(file, F_OK)) {}
}

/* No rank has had the flag's page before, and the section of rank 1 is the first to want it. */
static void are_seen_from_within_a_section(void) {
    shared = region("shared", sizeof *shared);
    BARRIER();
    if (rank == 0) compute_until("looked"), STORE(flag, 1), BARRIER();
    if (rank == 0) return;
    OK(pthread_mutex_lock((pthread_mutex_t *)shared->apart));
    EQUAL(LOAD(flag), 0);
    fclose(fopen("looked", "w"));
    while (!LOAD(flag)) {}
    OK(pthread_mutex_unlock((pthread_mutex_t *)shared->apart));
    BARRIER();
}

/* Rank 1 writes in a section and meets rank 0, which sets a flag. Rank 2 waits for that, and its neighbour looks once. */
static void show_what_a_team_mate_has_written_in_a_section(void) {
    struct { volatile long result; char gap[MEGABYTE]; long is_ready; char rest[MEGABYTE]; } *entries;
    struct { pthread_barrier_t pair; pthread_mutex_t mutex; } *team = region("team", sizeof *team);
    entries = region("entries", ROUNDS * sizeof *entries);
    if (rank == 0) OK(pthread_barrier_init(&team->pair, NULL, 2));
    for (int round = 0; round < ROUNDS; round++) {
        char seen[16];
        sprintf(seen, "seen%d", round);
        if (rank == 3) EQUAL(entries[round].result, 0);
        BARRIER();
        if (rank == 1) OK(pthread_mutex_lock(&team->mutex)), entries[round].result = 42, OK(pthread_mutex_unlock(&team->mutex));
        if (rank < 2) pthread_barrier_wait(&team->pair);
        if (rank == 0) __atomic_store_n(&entries[round].is_ready, 1, __ATOMIC_RELEASE);
        if (rank == 2) {
            while (!__atomic_load_n(&entries[round].is_ready, __ATOMIC_ACQUIRE)) usleep(1000);
            fclose(fopen(seen, "w"));
        }
        if (rank == 3) compute_until(seen);
        if (rank == 3 && __atomic_load_n(&entries[round].is_ready, __ATOMIC_ACQUIRE)) EQUAL(entries[round].result, 42);
        BARRIER();
    }
}

__attribute__((constructor)) static void pin_everything(int argc, char **argv) {
    if (argc > 2 && !strcmp(argv[1], "may_be_pinned")) mlockall(MCL_CURRENT | MCL_FUTURE);
}

/* With a size, all memory has been pinned before the rank joins its job. */
static void may_be_pinned(void) {
    shared = region("shared", sizeof *shared);
    OK(mlock(shared, PAGE)), OK(mlock2((void *)shared->data, PAGE, 0));
    if (rank == 0) fill_data(1), STORE(flag, 1);
    while (!LOAD(flag)) usleep(1000);
    check_data(1);
    BARRIER();
}

MAIN(CASE(may_be_pinned), CASE(are_seen_from_within_a_section), CASE(show_what_a_team_mate_has_written_in_a_section),
     CASE(are_shown_by_a_handler_that_returns_into_a_read), CASE(go_on_taking_turns),
     CASE(go_on_after_their_writers_deaths), CASE(show_what_a_section_has_written), CASE(save_no_part_of_a_section),
     CASE(hand_data_to_and_fro), CASE(are_seen_only_after_their_data), CASE(give_a_spin_lock_back),
     CASE(come_before_a_load_that_follows_a_fence), CASE(are_not_lost_when_a_thread_begins))
