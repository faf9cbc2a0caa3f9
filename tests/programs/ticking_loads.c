/* Ranks add to an atomic count within sections and wait for each other in several ways, while a timer's handler loads that count. */
#include <lockclock.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

enum { ROUNDS = 20, PERIOD = 1000 };
static struct { pthread_mutex_t mutex; pthread_cond_t passed; long turn, count; } *work;

static void tick(int unused) { __atomic_load_n(&work->count, __ATOMIC_SEQ_CST); }
static void add(void) { __atomic_fetch_add(&work->count, 1, __ATOMIC_SEQ_CST), usleep(PERIOD); }

int main(void) {
    work = lockclock_region("work", sizeof *work);
    signal(SIGALRM, tick), ualarm(PERIOD, PERIOD);
    for (int round = 0; round < ROUNDS; round++) {
        lockclock_barrier();
        pthread_mutex_lock(&work->mutex), add();
        while (work->turn % lockclock_ranks() != lockclock_rank()) pthread_cond_wait(&work->passed, &work->mutex);
        add(), work->turn++;
        pthread_cond_broadcast(&work->passed), pthread_mutex_unlock(&work->mutex);
    }
    lockclock_barrier();
    printf("%ld\n", work->count);
}
