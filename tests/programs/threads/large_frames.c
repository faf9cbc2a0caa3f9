/* A thread changes a large local table between many sections, at several depths. In the last it creates its first thread, and dies. */
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

void lockclock_handles_deaths(void) __attribute__((weak));

enum { ROUNDS = 200, STRIDE = 2048 };

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_t child;

static void *check(void *argument) {
    volatile int *table = argument;
    long wrong = 0;
    pthread_mutex_lock(&mutex);
    for (int i = 0; i < ROUNDS * STRIDE; i++) wrong += table[i] != (i % STRIDE ? -1 : i / STRIDE);
    pthread_mutex_unlock(&mutex);
    printf("%ld wrong\n", wrong), fflush(stdout);
    _exit(0);
}

static __attribute__((noinline)) void lock_below(int bytes) {
    volatile char padding[bytes];
    padding[0] = 0, padding[0]++;
    pthread_mutex_lock(&mutex), pthread_mutex_unlock(&mutex);
}

static void *work(void *unused) {
    int table[ROUNDS * STRIDE], ends[2];
    memset(table, -1, sizeof table);
    if (pipe(ends)) return unused;
    for (int round = 0; round < ROUNDS; round++) {
        lock_below(1 + round % 7 * round * 1000);
        if (round % 2) table[round * STRIDE] = round;
        else if (write(ends[1], &round, sizeof round) < 0 || read(ends[0], &table[round * STRIDE], sizeof round) < 0) return unused;
    }
    pthread_mutex_lock(&mutex);
    for (int round = 0; round < ROUNDS; round += 9) table[round * STRIDE] = 666;
    pthread_create(&child, NULL, check, table);
    __builtin_trap();
}

int main(void) {
    pthread_t thread;
    lockclock_handles_deaths();
    pthread_create(&thread, NULL, work, NULL);
    for (;;) pause();
}
