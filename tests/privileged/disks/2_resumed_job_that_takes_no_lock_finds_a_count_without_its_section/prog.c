/* Ranks 1 and 2 each store a result under a mutex of their own, and add to one atomic count there. Rank 1 is killed before its unlock.
 * In the control rank 2 goes first. With a second argument, rank 0 only looks. */
#include "common.h"

int main(int argc, char **argv) {
    struct { pthread_mutex_t locks[3]; long results[3], count; } *work = lockclock_region("work", sizeof *work);
    int rank = lockclock_rank();
    if ((rank == 0) != (argc > 2)) return 0;
    if (rank == 0) {
        long results = 0;
        for (int other = 1; other < 3; other++) results += work->results[other];
        long count = __atomic_load_n(&work->count, __ATOMIC_SEQ_CST);
        ANSWER(count == results, "the count is %ld, and the results are %ld", count, results);
        return 0;
    }
    if (rank == (IS_CONTROL ? 1 : 2)) await("counted");
    LOCK(&work->locks[rank]);
    work->results[rank] = 1;
    __atomic_fetch_add(&work->count, 1, __ATOMIC_SEQ_CST);
    if (rank == 1) cue("counted"), await("unlocked"), die();
    UNLOCK(&work->locks[rank]);
    cue("counted"), cue("unlocked");
}
