/* What the threads programs share. None of them needs lockclock. */
#define _GNU_SOURCE 1
#include <errno.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define CHECK(condition)                                                     \
    do {                                                                     \
        if (!(condition)) {                                                  \
            fprintf(stderr, "%s:%d: %s\n", __FILE__, __LINE__, #condition);  \
            exit(99);                                                        \
        }                                                                    \
    } while (0)

enum { TEAM = 6 };

static inline void handle_deaths(void) {
    extern void lockclock_handles_deaths(void) __asm__("lockclock_handles_deaths") __attribute__((weak));
    if (lockclock_handles_deaths) lockclock_handles_deaths();
}

static inline pthread_t start(void *(*body)(void *), void *argument) {
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, body, argument) == 0);
    return thread;
}

static inline void *finish(pthread_t thread) {
    void *result;
    CHECK(pthread_join(thread, &result) == 0);
    return result;
}

/* Runs `body` in TEAM threads, each given its number, and waits for them. */
static inline void team(void *(*body)(void *)) {
    pthread_t threads[TEAM];
    for (long i = 0; i < TEAM; i++) threads[i] = start(body, (void *)i);
    for (long i = 0; i < TEAM; i++) finish(threads[i]);
}

static inline struct timespec after_ms(clockid_t clock, long ms) {
    struct timespec when;
    clock_gettime(clock, &when);
    when.tv_nsec += ms * 1000000;
    when.tv_sec += when.tv_nsec / 1000000000;
    when.tv_nsec %= 1000000000;
    return when;
}
