/* One thread ends halfway through a transfer. The next repairs that, and is killed before it unlocks. `main` audits. */
#include "common.h"

static pthread_mutex_t lock;
static long from, to;

static void *give_up(void *unused) {
    LOCK(&lock);
    from -= 5;
    return 0;
}

static void *repair(void *unused) {
    NEED(LOCK(&lock) == EOWNERDEAD);
    to = -from;
    if (!control) NEED(!pthread_mutex_consistent(&lock));
    die();
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    if (lockclock_handles_deaths) lockclock_handles_deaths();
    pthread_mutexattr_t robust;
    pthread_mutexattr_init(&robust);
    pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(&lock, &robust);
    join(spawn(give_up, 0));
    NEED(pthread_join(spawn(repair, 0), 0) == EOWNERDEAD);
    int outcome = LOCK(&lock);
    ANSWER(outcome == EOWNERDEAD || from + to == 0, "the lock gives %d, and its holder finds %ld and %ld", outcome, from, to);
    UNLOCK(&lock);
}
