/* Each second a handler checks that a thread has got further, while main waits for that at a barrier. With an argument main sleeps first. */
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>

static struct { double before[1024]; atomic_long progress, last; double after[1024]; } state;
#define STEPS 600
static pthread_barrier_t barrier;

static void on_alarm(int signal) {
    long progress = atomic_load_explicit(&state.progress, memory_order_acquire);
    if (progress < STEPS && progress == atomic_load_explicit(&state.last, memory_order_relaxed)) _exit(write(1, "stalled\n", 8));
    atomic_store_explicit(&state.last, progress, memory_order_relaxed);
}

static void *work(void *unused) {
    for (int step = 0; step < STEPS; step++) {
        state.progress++;
        usleep(10000);
    }
    pthread_barrier_wait(&barrier);
    return 0;
}

int main(int count, char **words) {
    pthread_t thread;
    atomic_store_explicit(&state.last, -1, memory_order_relaxed);
    pthread_barrier_init(&barrier, 0, 2);
    signal(SIGALRM, on_alarm);
    pthread_create(&thread, 0, work, 0);
    setitimer(ITIMER_REAL, &(struct itimerval){{1, 0}, {1, 0}}, 0);
    while (count > 1 && state.progress < STEPS) usleep(100000);
    pthread_barrier_wait(&barrier);
    pthread_join(thread, 0);
    puts("done");
}
