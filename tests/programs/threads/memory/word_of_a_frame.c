/* A thread writes to its own frame under an outer lock, then under an inner one within the same words, and dies between the two unlocks.
   With an argument the inner section first works for so long that its stack is no longer watched. If that is `apart`, it then stores only
   to a word that the outer section has left alone. */
#include "../common.h"
#include <semaphore.h>
#include <signal.h>

static pthread_mutex_t outer = PTHREAD_MUTEX_INITIALIZER, inner = PTHREAD_MUTEX_INITIALIZER;
static volatile struct frame { long counter; int account, logged; long apart; } *frame;
static pthread_t reader;
static sem_t dead;
static int is_apart;

static void *print(void *unused) {
    CHECK(sem_wait(&dead) == 0);
    pthread_mutex_lock(&outer), pthread_mutex_lock(&inner);
    printf("%lx %d %d %ld\n", frame->counter, frame->account, frame->logged, frame->apart);
    pthread_mutex_unlock(&inner), pthread_mutex_unlock(&outer);
    return NULL;
}

static void *work(void *is_long) {
    struct frame own = {.counter = 0xFFFFFFFF, .account = 100};
    frame = &own;
    reader = start(print, NULL);
    pthread_mutex_lock(&outer), pthread_mutex_unlock(&outer);
    pthread_mutex_lock(&outer);
    frame->counter++, frame->account -= 5;
    pthread_mutex_lock(&inner);
    for (volatile int step = 0; is_long && step < 3000; step++) {}
    if (is_apart) frame->apart++;
    else frame->counter++, frame->logged++;
    pthread_mutex_unlock(&inner);
    raise(SIGKILL);
    abort();
}

int main(int count, char **arguments) {
    handle_deaths();
    is_apart = count > 1 && !strcmp(arguments[1], "apart");
    CHECK(sem_init(&dead, 0, 0) == 0);
    CHECK(pthread_join(start(work, count > 1 ? &dead : NULL), NULL) == EOWNERDEAD);
    CHECK(sem_post(&dead) == 0);
    finish(reader);
}
