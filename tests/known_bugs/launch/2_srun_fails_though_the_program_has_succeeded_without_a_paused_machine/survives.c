/* Ranks that have asked about deaths wait at a gate. */
#include "gate.h"

int lockclock_alive(int rank);

int main(void) {
    lockclock_alive(0);
    lockclock_barrier();
    gate("end");
    lockclock_barrier();
    if (lockclock_rank() == 0) puts("done");
    return 0;
}
