// Threads take turns under one mutex, and call libc there as the argument says.
#define _GNU_SOURCE
#include <assert.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

enum { THREADS = 3, TURNS = 100 };
// A little more than a measurement of main's clock holds for.
enum { SECONDS = 11 };

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t cond = PTHREAD_COND_INITIALIZER;
static pthread_barrier_t barrier;
static double latest;
static void *volatile block;
static int is_first = 1;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void read_clock(void) {
    double reading = now();
    assert(reading >= latest);
    latest = reading;
}

static void read_clock_in_turns(void) {
    for (int turn = 0; turn < TURNS; turn++) {
        pthread_mutex_lock(&mutex);
        read_clock();
        pthread_mutex_unlock(&mutex);
    }
}

// One holder is slow, so every measurement is overdue when the others have their turns.
static void *overdue(void *unused) {
    now();
    pthread_barrier_wait(&barrier);
    pthread_mutex_lock(&mutex);
    if (is_first) {
        read_clock();
        sleep(SECONDS);
        assert(now() >= latest + SECONDS);
        is_first = 0;
    }
    read_clock();
    pthread_mutex_unlock(&mutex);
    read_clock_in_turns();
    return unused;
}

// The threads read the clock nowhere else.
static void *only_inside(void *unused) {
    read_clock_in_turns();
    return unused;
}

static void *others(void *unused) {
    for (int turn = 0; turn < TURNS; turn++) {
        struct timeval day;
        pthread_mutex_lock(&mutex);
        free(block);
        block = memset(malloc(100), turn, 100);
        assert(!gettimeofday(&day, NULL) && time(NULL) > 0 && getpid() > 0);
        pthread_cond_signal(&cond);
        pthread_mutex_unlock(&mutex);
    }
    return unused;
}

int main(int count, char **arguments) {
    assert(count == 2);
    void *(*story)(void *) = !strcmp(arguments[1], "overdue") ? overdue : !strcmp(arguments[1], "others") ? others : only_inside;
    pthread_t threads[THREADS];
    pthread_barrier_init(&barrier, NULL, THREADS);
    latest = now();
    for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, story, NULL);
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    read_clock();
}
