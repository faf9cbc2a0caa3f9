/* A rank's thread ends while it holds a robust mutex. The rank then takes another mutex, and that one. */
#include "common.h"

static struct { pthread_mutex_t robust, other; long count; } *shared;

static void *helper(void *unused) {
    LOCK(&shared->robust);
    shared->count++;
    if (control) UNLOCK(&shared->robust);
    return 0;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    shared = lockclock_region("shared", sizeof *shared);
    pthread_mutexattr_t robust;
    pthread_mutexattr_init(&robust);
    pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
    if (lockclock_rank() == 0) pthread_mutex_init(&shared->robust, &robust);
    lockclock_barrier();
    if (lockclock_rank() == 0) {
        join(spawn(helper, 0));
        LOCK(&shared->other);
        UNLOCK(&shared->other);
        int outcome = LOCK(&shared->robust);
        ANSWER(outcome == EOWNERDEAD || outcome == 0, "the mutex gives %d", outcome);
        pthread_mutex_consistent(&shared->robust);
        UNLOCK(&shared->robust);
    }
    lockclock_barrier();
}
