/* main has blocked the alarm, and reads another thread's pipe, where it cannot stand still. That thread writes once it has had the signal. */
#include <assert.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

enum { ALARMS = 3 };

static atomic_int rings;
static sigset_t alarms;
static int ends[2];
static sem_t is_open;

static void ring(int signal) { rings++; }

static void *await_alarms(void *unused) {
    assert(!pipe(ends) && !pthread_sigmask(SIG_UNBLOCK, &alarms, NULL) && !sem_post(&is_open));
    for (int count = 0; count < ALARMS; count++) {
        while (rings == count) usleep(10000);
        assert(write(ends[1], "", 1) == 1);
    }
    return unused;
}

int main(void) {
    pthread_t thread;
    char byte;
    signal(SIGALRM, ring);
    sigaddset(&alarms, SIGALRM);
    assert(!pthread_sigmask(SIG_BLOCK, &alarms, NULL) && !sem_init(&is_open, 0, 0));
    assert(!pthread_create(&thread, NULL, await_alarms, NULL) && !sem_wait(&is_open));
    for (int count = 0; count < ALARMS; count++) {
        alarm(1);
        assert(read(ends[0], &byte, 1) == 1);
    }
    assert(!pthread_join(thread, NULL));
    puts("rung");
}
