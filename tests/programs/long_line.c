/* long_line WORKERS SECTIONS: all wait for one mutex, while timers interrupt them. With -DRANKS the workers are ranks.
 * No section and no handler may find its thread with other cores than it began with. */
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
#ifdef RANKS
#include <lockclock.h>
#endif

enum { MOST_WORKERS = 128 };

static struct {
    pthread_mutex_t mutex;
    long count, narrowed;
} *all;

static long sections;
static _Thread_local cpu_set_t own;
static _Thread_local volatile sig_atomic_t narrowed;

static void look(int signal) {
    (void)signal;
    cpu_set_t now;
    if (sched_getaffinity(0, sizeof now, &now) || !CPU_EQUAL(&now, &own)) narrowed = 1;
}

static void *work(void *unused) {
    timer_t timer;
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGUSR1, ._sigev_un._tid = gettid()};
    struct itimerspec often = {{0, 20000000}, {0, 20000000}};
    if (sched_getaffinity(0, sizeof own, &own) || timer_create(CLOCK_MONOTONIC, &event, &timer) || timer_settime(timer, 0, &often, NULL)) abort();
    for (long turn = 0; turn < sections; turn++) {
        pthread_mutex_lock(&all->mutex);
        look(0);
        all->count++, all->narrowed += narrowed;
        pthread_mutex_unlock(&all->mutex);
    }
    timer_delete(timer);
    return unused;
}

int main(int argc, char **argv) {
    if (argc != 3) return 2;
    long workers = atol(argv[1]);
    sections = atol(argv[2]);
    signal(SIGUSR1, look);
#ifdef RANKS
    all = lockclock_region("all", sizeof *all);
    lockclock_barrier();
    work(NULL);
    lockclock_barrier();
    if (lockclock_rank() > 0) return 0;
#else
    pthread_t threads[MOST_WORKERS];
    all = calloc(1, sizeof *all);
    pthread_mutex_lock(&all->mutex);
    for (long index = 0; index < workers; index++) pthread_create(&threads[index], NULL, work, NULL);
    pthread_mutex_unlock(&all->mutex);
    for (long index = 0; index < workers; index++) pthread_join(threads[index], NULL);
#endif
    printf("%ld missing, %ld narrowed\n", workers * sections - all->count, all->narrowed);
}
