/* What a rank does without a call that the runtime would otherwise see. */
#include "check.h"
#include <fcntl.h>
#include <signal.h>
#include <sys/syscall.h>

/* Rank 0 ends with status 0 in a section that a barrier has saved so far. With a size it passes no function at all. */
static void raw_exit(void) {
    struct { pthread_mutex_t mutex; volatile long debit, credit; } *bank = region("bank", sizeof *bank);
    if (rank == 0) OK(pthread_mutex_lock(&bank->mutex)), bank->debit = 1;
    BARRIER();
    if (rank == 0) {
        bank->credit = 1;
        if (size) __asm__ volatile("syscall" : : "a"(SYS_exit_group), "D"(0));
        syscall(SYS_exit_group, 0);
    }
    BARRIER();
    EQUAL(pthread_mutex_trylock(&bank->mutex), EBUSY);
}

/* Rank 0 becomes another program in a section whose atomic count rank 1 has gone on from, unless the size is 2. With 1 it unlocks first. */
static void raw_exec(void) {
    struct { pthread_mutex_t mutex; _Atomic int length; volatile long entries[1]; } *list = region("list", sizeof *list);
    if (rank == 0) {
        OK(pthread_mutex_lock(&list->mutex));
        int index = list->length++;
        while (size != 2 && access("seen", F_OK)) usleep(1000);
        list->entries[index] = 7;
        if (size == 1) OK(pthread_mutex_unlock(&list->mutex));
        OK(syscall(SYS_execve, "/bin/true", (char *[]){"true", NULL}, environ));
    }
    while (size != 2 && !list->length) usleep(1000);
    OK(close(creat("seen", 0600)));
    BARRIER();
    EQUAL(list->entries[0], 7 * list->length);
}

/* Rank 0 stores to a page that its sections have used, and ends in a thread whose system calls are never trapped. */
static void *store_and_end(void *total) {
    *(volatile long *)total = 7;
    if (size) __asm__ volatile("syscall" : : "a"(SYS_exit_group), "D"(0));
    return (void *)syscall(SYS_execve, "/bin/true", (char *[]){"true", NULL}, environ);
}

static void last_store(void) {
    struct { pthread_mutex_t mutex; char gap[5000]; volatile long count, total; } *sums = region("sums", sizeof *sums);
    BARRIER();
    if (rank == 0) {
        pthread_t ender;
        for (int i = 0; i < 100; i++) OK(pthread_mutex_lock(&sums->mutex)), sums->count++, OK(pthread_mutex_unlock(&sums->mutex));
        OK(pthread_create(&ender, NULL, store_and_end, (void *)&sums->total));
        pthread_join(ender, NULL);
    }
    BARRIER();
    EQUAL(sums->total, 7);
}

enum { PERIOD_MS = 20, SLOW_TICKS = 3 };

static timer_t timer;
static volatile sig_atomic_t ticks, is_anew, overruns = -1;

static void tick(int signal, siginfo_t *info, void *context) {
    if (!is_anew && ++ticks <= SLOW_TICKS) usleep(15 * PERIOD_MS * 1000);
    else if (is_anew && overruns < 0) overruns = info->si_overrun;
}

/* However late its first tick is, no more periods can have passed than the clock shows. */
static void timer_set_again(void) {
    struct itimerspec times = {{0, PERIOD_MS * 1000000}, {0, PERIOD_MS * 1000000}};
    if (size) region("any", size);
    BARRIER();
    OK(sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = tick, .sa_flags = SA_SIGINFO}, NULL));
    OK(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1}, &timer));
    OK(timer_settime(timer, 0, &times, NULL));
    while (ticks < SLOW_TICKS) usleep(1000);
    OK(timer_settime(timer, 0, &(struct itimerspec){0}, NULL));
    struct timespec began = from_now(CLOCK_MONOTONIC, 0);
    is_anew = 1;
    OK(timer_settime(timer, 0, &times, NULL));
    while (overruns < 0) usleep(1000);
    struct timespec now = from_now(CLOCK_MONOTONIC, 0);
    CHECK(overruns * PERIOD_MS <= (now.tv_sec - began.tv_sec) * 1000 + (now.tv_nsec - began.tv_nsec) / 1000000);
}

/* The job has no standard input. The runtime must leave its number free in the first rank. The others have an empty one, as ever. */
static void closed_input(void) {
    char byte, *shared = region("any", 1);
    BARRIER();
    if (rank == 0) *shared = 1;
    BARRIER();
    EQUAL(read(0, &byte, 1), rank == 0 ? -1 : 0);
    if (rank == 0) EQUAL(errno, EBADF), EQUAL(open("/dev/null", O_RDONLY), 0);
}

MAIN(CASE(raw_exit), CASE(raw_exec), CASE(last_store), CASE(closed_input), CASE(timer_set_again))
