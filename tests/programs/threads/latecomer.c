/* After a death, a barrier that the dead thread never used waits in vain for a thread that is created later.
   Run with --on-failure continue. */
#include "common.h"
#include <semaphore.h>
#include <signal.h>

static pthread_barrier_t barrier;
static sem_t gave_up, all_created;

static void *die(void *unused) {
    raise(SIGKILL);
    return unused;
}

static int meet(void) {
    int result = pthread_barrier_wait(&barrier);
    return result == PTHREAD_BARRIER_SERIAL_THREAD ? 0 : result;
}

static void *come_late(void *unused) {
    CHECK(meet() == 0);
    return unused;
}

static void *come_early(void *unused) {
    printf("alone: %s\n", strerror(meet()));
    sem_post(&gave_up);
    sem_wait(&all_created);
    return come_late(unused);
}

int main(void) {
    handle_deaths();
    CHECK(pthread_join(start(die, NULL), NULL) == EOWNERDEAD);
    pthread_barrier_init(&barrier, NULL, 3);
    sem_init(&gave_up, 0, 0);
    sem_init(&all_created, 0, 0);
    pthread_t early = start(come_early, NULL);
    sem_wait(&gave_up);
    pthread_t late = start(come_late, NULL);
    sem_post(&all_created);
    int result = meet();
    finish(early);
    finish(late);
    printf("together: %s\n", strerror(result));
    return 0;
}
