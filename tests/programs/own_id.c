// After a gate, its threads must agree on a process id that has an entry in /proc. With "early", one that has ended has asked before.
#include <assert.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static pthread_barrier_t open_gate;

static void *ask(void *waits) {
    char name[64];
    if (waits) pthread_barrier_wait(&open_gate);
    snprintf(name, sizeof name, "/proc/%d/status", getpid());
    assert(access(name, R_OK) == 0);
    return (void *)(long)getpid();
}

static pthread_t start(void *waits) {
    pthread_t thread;
    assert(pthread_create(&thread, NULL, ask, waits) == 0);
    return thread;
}

static long answer(pthread_t thread) {
    void *id;
    assert(pthread_join(thread, &id) == 0);
    return (long)id;
}

int main(int argc, char **argv) {
    long first = strcmp(argv[1], "early") ? 0 : answer(start(NULL));
    pthread_barrier_init(&open_gate, NULL, 2);
    pthread_t old = start(&open_gate);
    fputs("at one\n", stderr);
    while (access("one", F_OK) != 0) usleep(10000);
    pthread_barrier_wait(&open_gate);
    assert(answer(old) == getpid() && answer(start(NULL)) == getpid() && ask(NULL));
    char command[64];
    snprintf(command, sizeof command, "kill -0 %d", getpid());
    assert(first ? getpid() == first : system(command) == 0);
    puts("right");
}
