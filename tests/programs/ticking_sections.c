/* Each rank counts under a mutex, while a timer's handler adds to an atomic count in the region. */
#include <lockclock.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

enum { TICKS = 300 };
static struct { pthread_mutex_t mutex; long sum, ticks; } *work;
static volatile int ticks;

static void tick(int unused) {
    __atomic_fetch_add(&work->ticks, 1, __ATOMIC_SEQ_CST);
    if (++ticks < TICKS) ualarm(5000, 0);
}

int main(void) {
    work = lockclock_region("work", sizeof *work);
    signal(SIGALRM, tick), tick(0);
    while (ticks < TICKS) pthread_mutex_lock(&work->mutex), work->sum++, pthread_mutex_unlock(&work->mutex);
    lockclock_barrier();
    printf("%ld\n", work->ticks);
}
