/* Two ranks each raise a result under a mutex of their own, and count that attempt in one atomic word. Rank 1 is killed before its unlock.
 * In the control rank 0 counts first. With a second argument, rank 1 does its work again. */
#include "common.h"

int main(int argc, char **argv) {
    struct { pthread_mutex_t locks[2]; long results[2], attempts; } *work = lockclock_region("work", sizeof *work);
    int rank = lockclock_rank(), is_resumed = argc > 2;
    if (is_resumed && rank == 0) return 0;
    if (!is_resumed && rank == (IS_CONTROL ? 1 : 0)) await("counted");
    LOCK(&work->locks[rank]);
    long result = ++work->results[rank];
    __atomic_fetch_add(&work->attempts, 1, __ATOMIC_RELAXED);
    if (rank == 1 && !is_resumed) cue("counted"), await("unlocked"), die();
    UNLOCK(&work->locks[rank]);
    cue("counted"), cue("unlocked");
    if (is_resumed) ANSWER(result == 1, "the result is %ld", result);
}
