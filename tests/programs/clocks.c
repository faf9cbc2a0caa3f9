// Threads that do little but read every clock that the vDSO serves. They end once a file called `enough` exists.
#define _GNU_SOURCE
#include <assert.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

enum { THREADS = 3 };

static time_t start;

static void *read_clocks(void *unused) {
    for (long turn = 0; turn % 1000 || access("enough", F_OK); turn++) {
        struct timespec fine, coarse, step;
        struct timeval day;
        assert(!clock_gettime(CLOCK_REALTIME, &fine) && fine.tv_sec >= start);
        assert(!clock_gettime(CLOCK_REALTIME_COARSE, &coarse) && coarse.tv_sec >= fine.tv_sec - 1);
        assert(!gettimeofday(&day, NULL) && day.tv_sec >= fine.tv_sec && time(NULL) >= fine.tv_sec - 1);
        assert(!clock_getres(CLOCK_MONOTONIC_COARSE, &step) && step.tv_nsec > 0 && sched_getcpu() >= 0);
        if (turn % 1000 == 0) usleep(1000);
    }
    return unused;
}

int main(void) {
    pthread_t threads[THREADS];
    start = time(NULL);
    for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, read_clocks, NULL);
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    puts("every clock went on");
}
