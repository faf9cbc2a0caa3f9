/* Rank 1 adds an entry to a list, and becomes another program before it unlocks. Rank 0 reads the list after a barrier. */
#include "common.h"
#include <stdatomic.h>

int main(int argc, char **argv) {
    struct {
        pthread_mutex_t lock;
        atomic_int length;
        long entries[1];
    } *all = lockclock_region("all", sizeof *all);
    if (lockclock_rank() == 1) {
        LOCK(&all->lock);
        all->entries[all->length++] = 7;
        char *next[] = {"/bin/true", 0};
        NEED(!(IS_CONTROL ? execve(*next, next, environ) : syscall(SYS_execve, *next, next, environ)));
    }
    int error = lockclock_barrier();
    ANSWER(error || all->entries[0] == 7 * all->length, "the barrier gave %d, the length is %d and the entry %ld", error, all->length, all->entries[0]);
}
