/* Rank 1 changes an outer record and then an inner one, and sets one atomic flag for each. It is killed between the two unlocks.
 * In the control only the inner section sets the flag. With a second argument, rank 0 only looks. */
#include "common.h"

int main(int argc, char **argv) {
    struct { pthread_mutex_t outer, inner; long records[2], dirty; } *work = lockclock_region("work", sizeof *work);
    if (lockclock_rank() != (argc > 2 ? 0 : 1)) return 0;
    if (argc > 2) {
        LOCK(&work->inner);
        long dirty = __atomic_load_n(&work->dirty, __ATOMIC_SEQ_CST);
        ANSWER(dirty && work->records[1], "the saved section's record is %ld, and its flag is %ld", work->records[1], dirty);
        return UNLOCK(&work->inner);
    }
    LOCK(&work->outer);
    work->records[0] = 1;
    if (!IS_CONTROL) __atomic_store_n(&work->dirty, 1, __ATOMIC_SEQ_CST);
    LOCK(&work->inner);
    work->records[1] = 1;
    __atomic_store_n(&work->dirty, 1, __ATOMIC_SEQ_CST);
    UNLOCK(&work->inner);
    cue("saved"), die();
}
