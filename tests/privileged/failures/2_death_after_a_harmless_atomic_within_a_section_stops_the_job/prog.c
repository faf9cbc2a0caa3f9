/* A thread counts its attempt in the middle of a transfer, and dies there. In the control it counts before it locks. */
#include "common.h"

MUTEX(lock);
static volatile long from = 100, to;
static long attempts;

static void *transfer(void *unused) {
    if (control) __atomic_fetch_add(&attempts, 1, __ATOMIC_RELAXED);
    LOCK(&lock);
    from -= 10;
    if (!control) __atomic_fetch_add(&attempts, 1, __ATOMIC_RELAXED);
    die();
    return unused;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    lockclock_handles_deaths();
    NEED(pthread_join(spawn(transfer, 0), 0) == EOWNERDEAD);
    LOCK(&lock);
    ANSWER(from + to == 100, "the accounts have %ld of 100", from + to);
    UNLOCK(&lock);
}
