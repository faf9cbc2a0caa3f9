/* Under the producers' mutex, rank 1 stores an entry of a queue and then its length, both atomically. Rank 2 sees the length, and rank 1 is killed before its unlock.
 * In the control nobody loads the length. With a second argument, rank 0 only looks. */
#include "common.h"

int main(int argc, char **argv) {
    struct { pthread_mutex_t producers; long entry, length; } *queue = lockclock_region("queue", sizeof *queue);
    int rank = lockclock_rank();
    if ((rank == 0) != (argc > 2)) return 0;
    if (rank == 0) {
        long length = __atomic_load_n(&queue->length, __ATOMIC_SEQ_CST), entry = __atomic_load_n(&queue->entry, __ATOMIC_SEQ_CST);
        ANSWER(!length || entry == 111, "the queue's length is %ld, and its entry is %ld", length, entry);
    } else if (rank == 1) {
        LOCK(&queue->producers);
        __atomic_store_n(&queue->entry, 111, __ATOMIC_SEQ_CST);
        __atomic_store_n(&queue->length, 1, __ATOMIC_SEQ_CST);
        cue("stored"), await("saved"), die();
    } else {
        await("stored");
        NEED(IS_CONTROL || __atomic_load_n(&queue->length, __ATOMIC_SEQ_CST) == 1);
        cue("saved");
    }
}
