// Two threads each keep a ring of snapshots, of which some pages are zeroes, and overwrite the oldest until the file "finish" appears.
// Each checks a snapshot before it overwrites that, and the whole ring at the end. A timer puts checkpoints off until the rings are full.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { THREADS = 2, SLOTS = 160, CELLS = 1 << 17 };
static pthread_barrier_t full;

static long value(long step, long cell) { return step < 0 || (step + cell / 512) % 7 == 0 ? 0 : step * CELLS + cell; }

static void *work(void *unused) {
    long (*ring)[CELLS] = calloc(SLOTS, sizeof *ring), wrong = 0;
    for (long step = 0, left = SLOTS; left; step++) {
        long *snapshot = ring[step % SLOTS];
        for (long cell = 0; cell < CELLS; cell++) {
            wrong += snapshot[cell] != value(step - SLOTS, cell);
            snapshot[cell] = value(step, cell);
        }
        if (step == SLOTS) pthread_barrier_wait(&full);
        if (access("finish", F_OK) == 0) left--;
        else if (step > SLOTS) usleep(3000);
    }
    return (void *)wrong;
}

int main(void) {
    pthread_t threads[THREADS];
    long wrong = 0;
    timer_t timer;
    timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_NONE}, &timer);
    pthread_barrier_init(&full, NULL, THREADS + 1);
    for (long t = 0; t < THREADS; t++) pthread_create(&threads[t], NULL, work, NULL);
    pthread_barrier_wait(&full);
    timer_delete(timer);
    for (long t = 0; t < THREADS; t++) {
        void *count;
        pthread_join(threads[t], &count);
        wrong += (long)count;
    }
    printf("%ld wrong\n", wrong);
}
