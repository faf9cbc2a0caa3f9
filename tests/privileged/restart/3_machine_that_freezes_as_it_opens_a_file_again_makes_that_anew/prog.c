/* Rank 1 makes a log, opens it again to append, and removes it. */
#include "gate.h"

static void meet(const char *name) {
    lockclock_barrier();
    if (lockclock_rank() == 0) gate(name);
    lockclock_barrier();
}

int main(void) {
    meet("one");
    if (lockclock_rank() == 1 && (close(creat("log", 0600)) || close(open("./log", O_WRONLY | O_CREAT | O_APPEND, 0600)) || unlink("log"))) return 3;
    meet("two");
}
