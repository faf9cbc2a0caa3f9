/* A thread has two counts in one word of its stack. It raises one under an outer lock, the other late under an inner one, and dies. */
#include "common.h"

MUTEX(outer);
MUTEX(inner);
static struct counts { _Alignas(8) int of_outer; int of_inner; } *counts;

static void *judge(void *unused) {
    await("dead");
    LOCK(&outer), LOCK(&inner);
    ANSWER(!counts->of_outer && counts->of_inner == 1, "the discarded section's count is %d, and the saved one's %d", counts->of_outer, counts->of_inner);
    UNLOCK(&inner), UNLOCK(&outer);
    cue("judged");
    return 0;
}

static void *work(void *unused) {
    struct counts own = {0};
    counts = control ? calloc(1, sizeof own) : &own;
    spawn(judge, 0);
    LOCK(&outer);
    counts->of_outer++;
    LOCK(&inner);
    for (volatile int step = 0; step < 3000; step++) {}
    counts->of_inner++;
    UNLOCK(&inner);
    die();
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    lockclock_handles_deaths();
    NEED(pthread_join(spawn(work, 0), 0) == EOWNERDEAD);
    cue("dead");
    await("judged");
}
