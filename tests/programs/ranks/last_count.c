// Each rank counts itself by an atomic instruction, and ends at once.
#include <lockclock.h>
#include <stdatomic.h>

int main(void) {
    atomic_int *finished = lockclock_region("finished", sizeof *finished);
    lockclock_barrier();
    atomic_fetch_add(finished, 1);
    return 0;
}
