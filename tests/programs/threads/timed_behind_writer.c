/* A thread has the write lock. `main` asks for the lock with a second's patience, while a machine is paused. */
#include "common.h"
#include <semaphore.h>

static pthread_rwlock_t lock = PTHREAD_RWLOCK_INITIALIZER;
static sem_t begun;

static void *hold(void *unused) {
    pthread_rwlock_wrlock(&lock);
    sem_post(&begun);
    for (;;) pause();
}

int main(int argc, char **argv) {
    int writes = !strcmp(argv[1], "writes");
    sem_init(&begun, 0, 0);
    start(hold, NULL);
    sem_wait(&begun);
    CHECK(write(2, "ready\n", 6) == 6);
    while (access("paused", F_OK)) usleep(1000);
    struct timespec soon = after_ms(CLOCK_REALTIME, 1000);
    CHECK((writes ? pthread_rwlock_timedwrlock : pthread_rwlock_timedrdlock)(&lock, &soon) == ETIMEDOUT);
    CHECK(write(2, "ended\n", 6) == 6);
}
