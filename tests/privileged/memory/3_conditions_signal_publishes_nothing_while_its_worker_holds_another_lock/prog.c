/* A thread of rank 0 holds no lock, stores a result and signals. Rank 1 wakes, and must find the result.
 * Meanwhile another thread of rank 0 is in a section that has nothing to do with either. */
#include "common.h"

static struct { pthread_mutex_t lock, unrelated; pthread_cond_t ready; long is_waiting; _Alignas(4096) long result; } *shared;

static void *hold(void *unused) {
    LOCK(&shared->unrelated);
    if (control) UNLOCK(&shared->unrelated);
    cue("held");
    await("read");
    if (!control) UNLOCK(&shared->unrelated);
    return unused;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    shared = lockclock_region("shared", sizeof *shared);
    if (lockclock_rank()) {
        LOCK(&shared->lock);
        shared->is_waiting = 1;
        pthread_cond_wait(&shared->ready, &shared->lock);
        ANSWER(shared->result == 42, "42 was stored before the signal, and the woken rank finds %ld", shared->result);
        UNLOCK(&shared->lock);
        cue("read");
        return 0;
    }
    for (long is_waiting = 0; !is_waiting;) {
        LOCK(&shared->lock);
        is_waiting = shared->is_waiting;
        UNLOCK(&shared->lock);
    }
    pthread_t holder = spawn(hold, 0);
    await("held");
    shared->result = 42;
    pthread_cond_signal(&shared->ready);
    join(holder);
}
