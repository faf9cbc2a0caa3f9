/* Each rank counts under a mutex, while a timer's handler adds to an atomic count in the region. */
#include <lockclock.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

enum { TICKS = 150 };
static struct { pthread_mutex_t mutexes[2]; long sums[2], ticks; } *work;
static volatile int ticks;

static void tick(int unused) {
    __atomic_fetch_add(&work->ticks, 1, __ATOMIC_SEQ_CST);
    if (++ticks < TICKS) ualarm(2000, 0);
}

int main(void) {
    work = lockclock_region("work", sizeof *work);
    int rank = lockclock_rank();
    signal(SIGALRM, tick), tick(0);
    while (ticks < TICKS) pthread_mutex_lock(&work->mutexes[rank]), work->sums[rank]++, pthread_mutex_unlock(&work->mutexes[rank]);
    lockclock_barrier();
    printf("%ld\n", work->ticks);
}
