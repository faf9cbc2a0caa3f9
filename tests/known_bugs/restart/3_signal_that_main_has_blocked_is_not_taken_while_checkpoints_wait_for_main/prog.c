/* main reads a pipe, to which a thread writes once that has had the alarm. */
#include "common.h"
#include <stdatomic.h>

static atomic_int has_rung;
static sigset_t alarms;
static int ends[2];
static sem_t is_open;

static void ring(int signal) { has_rung = 1; }

static void *await_alarms(void *unused) {
    NEED(!pipe(ends));
    pthread_sigmask(SIG_UNBLOCK, &alarms, NULL);
    sem_post(&is_open);
    while (!has_rung) usleep(10000);
    NEED(write(ends[1], "", 1) == 1);
    return NULL;
}

int main(void) {
    char byte;
    signal(SIGALRM, ring);
    sigaddset(&alarms, SIGALRM);
    pthread_sigmask(SIG_BLOCK, &alarms, NULL);
    sem_init(&is_open, 0, 0);
    pthread_t thread = spawn(await_alarms, 0);
    sem_wait(&is_open);
    alarm(1);
    NEED(read(ends[0], &byte, 1) == 1);
    join(thread);
    ANSWER(1, "the alarm was taken");
}
