// Threads count their sections in rows, until a file named `stop` appears. Each checks that every row has all of its own
// counts and is whole, and that it always has as many cores as at first.
#define _GNU_SOURCE
#include <assert.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { THREADS = 12, ROWS = 200, BETWEEN_LOOKS = 32 };

void lockclock_handles_deaths(void) __attribute__((weak));

static struct Row {
    pthread_mutex_t mutex;
    long all, by[THREADS];
} rows[ROWS];

static int cores(void) {
    cpu_set_t set;
    assert(sched_getaffinity(0, sizeof set, &set) == 0);
    return CPU_COUNT(&set);
}

static void *work(void *argument) {
    long me = (long)argument, own[ROWS] = {0};
    unsigned seed = me;
    int first_cores = cores();
    for (long turn = 0; turn % BETWEEN_LOOKS || access("stop", F_OK); turn++) {
        int index = rand_r(&seed) % ROWS;
        struct Row *row = &rows[index];
        pthread_mutex_lock(&row->mutex);
        long sum = 0;
        for (int i = 0; i < THREADS; i++) sum += row->by[i];
        assert(sum == row->all++ && row->by[me]++ == own[index]++);
        pthread_mutex_unlock(&row->mutex);
        assert(cores() == first_cores);
    }
    return NULL;
}

int main(void) {
    pthread_t threads[THREADS];
    int ended = 0;
    lockclock_handles_deaths();
    for (long i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, work, (void *)i);
    for (int i = 0; i < THREADS; i++) ended += pthread_join(threads[i], NULL) == 0;
    printf("%d threads ended\n", ended);
}
