// Puts threads' steps in order. A cue is a file, so it carries no memory with it.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define MUTEX(name) static pthread_mutex_t name = PTHREAD_MUTEX_INITIALIZER
#define LOCKED(mutex, statement) (pthread_mutex_lock(&mutex), (statement), pthread_mutex_unlock(&mutex))

static inline double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

// A thread that sleeps twice in a row publishes, and one that computes does not.
static inline void compute(double milliseconds) {
    double end = now() + milliseconds / 1e3;
    for (volatile long turns = 0; now() < end; turns++) {
    }
}

static inline void cue(const char *name) { close(open(name, O_CREAT | O_WRONLY, 0600)); }

static inline void await(const char *name) {
    while (access(name, F_OK)) compute(2);
    unlink(name);
}

static inline pthread_t spawn(void *(*body)(void *)) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, body, NULL)) abort();
    return thread;
}

// Zeroed memory that is far from all other.
static inline void *apart(size_t bytes) {
    return (void *)(((uintptr_t)calloc(1, bytes + (2 << 20)) + (1 << 20)) & ~(uintptr_t)4095);
}
