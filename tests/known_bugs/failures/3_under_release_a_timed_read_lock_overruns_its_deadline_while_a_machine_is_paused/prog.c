#include "common.h"
static pthread_rwlock_t *lock;
static sem_t *begun;
static void *hold(void *unused) { pthread_rwlock_wrlock(lock); sem_post(begun); await("done"); pthread_rwlock_unlock(lock); return 0; }
int main(void) {
    lock = apart(sizeof *lock), begun = apart(sizeof *begun);
    sem_init(begun, 0, 0);
    pthread_t writer = spawn(hold, 0);
    sem_wait(begun);
    cue("ready"), await("paused");
    struct timespec soon;
    clock_gettime(CLOCK_REALTIME, &soon), soon.tv_sec++;
    double began = now();
    int error = pthread_rwlock_timedrdlock(lock, &soon);
    double took = now() - began;
    cue("done"), join(writer);
    ANSWER(error == ETIMEDOUT && took < 6, "a read lock with a deadline in 1 s gave %d after %.1f s", error, took);
}
