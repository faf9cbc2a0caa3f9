/* Thread K of each rank waits at barrier K. A rank's threads arrive in another order than the other's, but for the control. */
#include "common.h"

static pthread_barrier_t *barriers;

static void *arrive(void *index) {
    if ((long)index == (control ? 0 : lockclock_rank())) usleep(500000);
    return (void *)(long)(pthread_barrier_wait(barriers + (long)index) > 0);
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    barriers = lockclock_region("barriers", 2 * sizeof *barriers);
    for (int index = 0; index < 2 && lockclock_rank() == 0; index++) pthread_barrier_init(barriers + index, 0, 2);
    lockclock_barrier();
    pthread_t first = spawn(arrive, 0), second = spawn(arrive, 1);
    long errors = join(first) + join(second);
    ANSWER(!errors, "%ld errors", errors);
}
