/* Rank 1 closes its model to others for a while, and opens it again. */
#include "gate.h"

static void meet(const char *name) {
    lockclock_barrier();
    if (lockclock_rank() == 0) gate(name);
    lockclock_barrier();
}

int main(void) {
    if (lockclock_rank() == 1 && close(creat("model", 0644))) return 3;
    meet("one");
    if (lockclock_rank() == 1 && (chmod("model", 0600) || chmod("model", 0644))) return 3;
    meet("two");
}
