/* A thread ignores SIGUSR1 for a moment, as libraries do, and puts back what it found. In the control it begins after main's handler. */
#include "common.h"

static volatile sig_atomic_t is_warned;
static pthread_barrier_t barrier;

static void warn(int signal) { is_warned = 1; }

static void *work(void *unused) {
    pthread_barrier_wait(&barrier);
    await("installed");
    signal(SIGUSR1, signal(SIGUSR1, SIG_IGN));
    cue("restored");
    pthread_barrier_wait(&barrier);
    return NULL;
}

int main(int argc, char **argv) {
    pthread_barrier_init(&barrier, NULL, 2);
    if (IS_CONTROL) signal(SIGUSR1, warn);
    pthread_t thread = spawn(work, 0);
    pthread_barrier_wait(&barrier);
    sleep(1);
    signal(SIGUSR1, warn);
    cue("installed"), await("restored");
    raise(SIGUSR1);
    ANSWER(is_warned, "the handler has %s", is_warned ? "run" : "not run");
    pthread_barrier_wait(&barrier);
    join(thread);
}
