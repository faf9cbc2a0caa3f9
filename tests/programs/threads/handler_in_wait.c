/* A handler needs a page that its thread has never had, while that waits for `main`, which waits for the handler. */
#include "stories.h"

enum { ROUNDS = 4, APART = 1 << 20 };

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t wake = PTHREAD_COND_INITIALIZER;
static int is_waiting, may_go;
static volatile char *far;
static __thread volatile char *next;

static void note(int signal) {
    next += APART;
    cue((char[]){'0' + ++*next, 0});
}

static void *wait_for_main(void *unused) {
    struct timespec late = after_ms(CLOCK_REALTIME, 3600000);
    next = far;
    int is_timed = is("timed"), is_for_lock = is("lock");
    cue("begun");
    pthread_mutex_lock(&mutex);
    is_waiting = 1;
    if (!is_for_lock) CHECK((is_timed ? pthread_cond_timedwait(&wake, &mutex, &late) : pthread_cond_wait(&wake, &mutex)) == 0);
    CHECK(may_go);
    pthread_mutex_unlock(&mutex);
    return unused;
}

int main(int argc, char **argv) {
    begin(argc, argv);
    far = calloc(ROUNDS + 1, APART);
    for (int round = 1; round <= ROUNDS; round++) far[round * APART] = round - 1;
    signal(SIGUSR1, note);
    pthread_mutex_lock(&mutex);
    pthread_t waiter = start(wait_for_main, NULL);
    await_cue("begun");
    while (!is("lock") && !is_waiting) pthread_mutex_unlock(&mutex), usleep(1000), pthread_mutex_lock(&mutex);
    for (int round = 1; round <= ROUNDS; round++) {
        /* The last comes when it has been woken, and waits for the mutex again. */
        if (round == ROUNDS) may_go = 1, pthread_cond_signal(&wake);
        usleep(30000);
        pthread_kill(waiter, SIGUSR1);
        await_cue((char[]){'0' + round, 0});
    }
    pthread_mutex_unlock(&mutex);
    finish(waiter);
    for (int round = 1; round <= ROUNDS; round++) CHECK(far[round * APART] == round);
}
