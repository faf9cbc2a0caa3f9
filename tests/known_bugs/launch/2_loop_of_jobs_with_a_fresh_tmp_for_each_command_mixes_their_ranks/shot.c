#include "common.h"

/* Each rank adds its variable SHOT to a total, which rank 0 prints. */
int main(void) {
    struct { pthread_mutex_t lock; int total; } *shared = lockclock_region("sum", 4096);
    lockclock_barrier();
    fputs("ready\n", stderr);
    await("go");
    LOCK(&shared->lock);
    shared->total += atoi(getenv("SHOT"));
    UNLOCK(&shared->lock);
    lockclock_barrier();
    if (lockclock_rank() == 0) printf("total %d\n", shared->total);
}
