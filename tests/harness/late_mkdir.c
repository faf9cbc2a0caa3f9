/* Rank 1 keeps others out by a folder for a while. */
#include "gate.h"

static void meet(const char *name) {
    lockclock_barrier();
    if (lockclock_rank() == 0) gate(name);
    lockclock_barrier();
}

int main(void) {
    meet("one");
    if (lockclock_rank() == 1 && (mkdir("busy", 0700) || rmdir("busy"))) return 3;
    meet("two");
}
