/* Rank 1 overwrites a model with each iteration's. It opens an input between, and so waits until its warden knows of the first's end. */
#include "gate.h"

static void meet(const char *name) {
    lockclock_barrier();
    if (lockclock_rank() == 0) gate(name);
    lockclock_barrier();
}

int main(void) {
    int file = lockclock_rank() == 1 ? creat("model", 0600) : -1;
    meet("one");
    if (file >= 0 && (pwrite(file, "iteration 1", 11, 0) != 11 || close(open("one", O_RDONLY)) || !access("/proc/self/between", F_OK))) return 3;
    if (file >= 0 && pwrite(file, "iteration 2", 11, 0) != 11) return 3;
    meet("two");
}
