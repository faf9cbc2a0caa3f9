/* Rank 1 skips its shot if another job has the lock. Otherwise it waits for that lock, and keeps it. */
#include "gate.h"
#include <sys/file.h>

static void meet(const char *name) {
    lockclock_barrier();
    if (lockclock_rank() == 0) gate(name);
    lockclock_barrier();
}

int main(void) {
    meet("one");
    int lock = lockclock_rank() == 1 ? open("lock", O_RDONLY) : -1, is_free = lock >= 0 && !flock(lock, LOCK_SH | LOCK_NB);
    if (lock >= 0) puts(is_free ? "done" : "skipped");
    if (is_free && flock(lock, LOCK_UN)) return 3;
    meet("two");
    if (is_free && flock(lock, LOCK_EX)) return 3;
    meet("three");
}
