/* Rank 1 adds to a count within a section. Rank 2 loads the count while its other thread holds an unrelated mutex, and saves that it has taken so many.
 * Rank 1 is killed before its unlock. In the control the other thread holds nothing. With a second argument, rank 0 only looks. */
#include "common.h"

static struct { pthread_mutex_t producers, consumers, unrelated; long put, taken; } *queue;

static void *bystander(void *unused) {
    if (!control) LOCK(&queue->unrelated);
    cue("ready"), await("loaded");
    if (!control) UNLOCK(&queue->unrelated);
    return 0;
}

int main(int argc, char **argv) {
    queue = lockclock_region("queue", sizeof *queue), control = IS_CONTROL;
    int rank = lockclock_rank();
    if ((rank == 0) != (argc > 2)) return 0;
    if (rank == 0) {
        long put = __atomic_load_n(&queue->put, __ATOMIC_SEQ_CST);
        LOCK(&queue->consumers);
        ANSWER(queue->taken <= put, "%ld of %ld entries have been taken", queue->taken, put);
        UNLOCK(&queue->consumers);
    } else if (rank == 1) {
        LOCK(&queue->producers);
        __atomic_fetch_add(&queue->put, 1, __ATOMIC_SEQ_CST);
        cue("counted"), await("saved"), die();
    } else {
        await("counted");
        pthread_t other = spawn(bystander, 0);
        await("ready");
        long put = __atomic_load_n(&queue->put, __ATOMIC_SEQ_CST);
        cue("loaded"), join(other);
        LOCK(&queue->consumers), queue->taken = put, UNLOCK(&queue->consumers);
        cue("saved");
    }
}
