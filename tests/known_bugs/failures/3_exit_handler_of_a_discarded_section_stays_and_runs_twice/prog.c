/* Whoever first takes the lock registers an exit handler. The first to do so dies in that section. */
#include "common.h"

MUTEX(lock);
static int is_registered, runs;

static void write_totals(void) { runs++; }
static void judge(void) { ANSWER(runs == 1, "the handler ran %d times", runs); }

static void *work(void *dies) {
    LOCK(&lock);
    if (!is_registered) is_registered = !atexit(write_totals);
    if (dies && !control) die();
    UNLOCK(&lock);
    if (dies) die();
    return 0;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    lockclock_handles_deaths();
    atexit(judge);
    NEED(pthread_join(spawn(work, 1), 0) == EOWNERDEAD);
    join(spawn(work, 0));
}
