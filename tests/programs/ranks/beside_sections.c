/* Ranks count in a region under a file's lock, while another of their threads holds a lock there or waits for the job. */
#include "check.h"
#include <fcntl.h>
#include <signal.h>
#include <sys/file.h>
#include <sys/syscall.h>

enum { TURNS = 30 };

static struct {
    volatile long count, handed;
    long ticks, is_over;
    pthread_mutex_t own[3];
    pthread_cond_t over;
} *shared;
static int file;

static void set_up(void) {
    shared = region("shared", sizeof *shared);
    CHECK((file = open("lock", O_RDWR | O_CREAT, 0600)) >= 0);
    BARRIER();
}

static pthread_t start(void *(*body)(void *), long argument) {
    pthread_t thread;
    OK(pthread_create(&thread, NULL, body, (void *)argument));
    return thread;
}

static void *operate(void *operation) { return OK(flock(file, (long)operation)), NULL; }
static void directly(int operation) { operate((void *)(long)operation); }
static void in_a_thread(int operation) { OK(pthread_join(start(operate, operation), NULL)); }
static void by_number(int operation) { OK(syscall(SYS_flock, file, operation)); }
static void handle(int signal) { directly(signal == SIGUSR1 ? LOCK_EX : LOCK_UN); }
static void by_signal(int operation) { OK(raise(operation == LOCK_EX ? SIGUSR1 : SIGUSR2)); }

static void (*request)(int) = directly;

static void *count(void *unused) {
    for (int turn = 0; turn < TURNS; turn++) request(LOCK_EX), shared->count++, request(LOCK_UN), usleep(300);
    return unused;
}

static void check(void) {
    BARRIER();
    EQUAL(shared->count, TURNS * ranks);
}

static void taken_by_a_second_thread(void) { request = in_a_thread, set_up(), count(NULL), check(); }

static void taken_by_syscall(void) { request = by_number, set_up(), count(NULL), check(); }

static void taken_by_a_handler(void) {
    signal(SIGUSR1, handle), signal(SIGUSR2, handle);
    request = by_signal, set_up(), count(NULL), check();
}

static void beside_atomics(void) {
    set_up();
    for (pthread_t counter = start(count, 0); pthread_tryjoin_np(counter, NULL); usleep(1000))
        __atomic_fetch_add(&shared->ticks, 1, __ATOMIC_SEQ_CST);
    check();
}

static void beside_one_long_section(void) {
    set_up();
    OK(pthread_mutex_lock(&shared->own[rank]));
    OK(pthread_join(start(count, 0), NULL));
    OK(pthread_mutex_unlock(&shared->own[rank]));
    check();
}

static void beside_short_sections(void) {
    set_up();
    for (pthread_t counter = start(count, 0); pthread_tryjoin_np(counter, NULL);)
        OK(pthread_mutex_lock(shared->own)), shared->ticks++, usleep(1000), OK(pthread_mutex_unlock(shared->own));
    check();
}

static void within_a_section(void) {
    set_up();
    for (int turn = 0; turn < TURNS; turn++, usleep(300)) {
        OK(pthread_mutex_lock(&shared->own[rank]));
        directly(LOCK_EX), shared->count++, directly(LOCK_UN);
        OK(pthread_mutex_unlock(&shared->own[rank]));
    }
    check();
}

static void *unlock_late(void *unused) {
    for (int turn = 0; turn < 10 * TURNS; turn++) directly(LOCK_EX), usleep(300);
    return directly(LOCK_UN), unused;
}

/* Rank 0 waits for rank 1, which waits for the file. A size says whether it is for a signal, the mutex, or bytes that were handed over. */
static void beside_a_wait(void) {
    set_up();
    if (rank == 0) directly(LOCK_EX);
    else if (size > 0) OK(pthread_mutex_lock(shared->own)), shared->handed = 7;
    BARRIER();
    if (rank == 1) {
        directly(LOCK_EX);
        if (size == 0) OK(pthread_mutex_lock(shared->own));
        shared->is_over = 1, OK(pthread_cond_signal(&shared->over));
    } else {
        OK(pthread_detach(start(unlock_late, 0)));
        if (size == 2) EQUAL(shared->handed, 7);
        OK(pthread_mutex_lock(shared->own));
        for (int wakes = 0; !shared->is_over; wakes++) EQUAL(wakes, 0), OK(pthread_cond_wait(&shared->over, shared->own));
    }
    OK(pthread_mutex_unlock(shared->own));
}

static void *unlock_until_told(void *unused) {
    while (access("told", F_OK)) directly(LOCK_UN);
    return unused;
}

static void beside_checkpoints(void) {
    set_up();
    pthread_t second = start(unlock_until_told, 0);
    fputs("ready\n", stderr);
    OK(pthread_join(second, NULL));
    count(NULL), check();
}

MAIN(CASE(beside_checkpoints), CASE(taken_by_a_second_thread), CASE(taken_by_syscall), CASE(taken_by_a_handler), CASE(beside_atomics),
     CASE(beside_one_long_section), CASE(beside_short_sections), CASE(within_a_section), CASE(beside_a_wait))
