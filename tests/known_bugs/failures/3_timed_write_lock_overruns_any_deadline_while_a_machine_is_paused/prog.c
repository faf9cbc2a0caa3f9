/* A thread has the write lock. `main` asks for it with a second's patience, while a machine is paused. */
#include "common.h"

static pthread_rwlock_t *lock;
static sem_t *begun;

static void *hold(void *unused) {
    pthread_rwlock_wrlock(lock);
    sem_post(begun);
    await("done");
    pthread_rwlock_unlock(lock);
    return 0;
}

int main(int argc, char **argv) {
    pthread_rwlock_t *own = lock = apart(sizeof *lock);
    int is_reader = IS_CONTROL;
    begun = apart(sizeof *begun);
    sem_init(begun, 0, 0);
    pthread_t writer = spawn(hold, 0);
    sem_wait(begun);
    cue("ready"), await("paused");
    struct timespec soon;
    clock_gettime(CLOCK_REALTIME, &soon);
    soon.tv_sec++;
    double began = now();
    int error = is_reader ? pthread_rwlock_timedrdlock(own, &soon) : pthread_rwlock_timedwrlock(own, &soon);
    double took = now() - began;
    cue("done"), join(writer);
    ANSWER(error == ETIMEDOUT && took < 6, "a lock with a second's patience gave %d after %.1f s", error, took);
}
