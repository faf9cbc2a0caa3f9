/* The ranks count atomically. Each but the first then becomes another program. */
#include "common.h"

static void *finish(void *unused) {
    usleep(100000 * lockclock_rank());
    if (!control) execl("/bin/true", "true", NULL);
    exit(0);
}

int main(int argc, char **argv) {
    long *count = lockclock_region("count", sizeof *count);
    int me = lockclock_rank();
    control = IS_CONTROL;
    __sync_fetch_and_add(count, 1);
    if (me) spawn(finish,0);
    while (lockclock_alive(lockclock_ranks() - 1)) __sync_fetch_and_add(count, 1);
    ANSWER(1, "all have ended");
}
