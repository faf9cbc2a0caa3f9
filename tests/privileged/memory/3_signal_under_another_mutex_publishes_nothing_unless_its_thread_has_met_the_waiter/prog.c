/* A thread stores under a mutex of its own, and signals there until the woken thread has answered. In the control it holds none. */
#include "common.h"

MUTEX(waiters);
MUTEX(unrelated);
static pthread_cond_t *ready;
static long *result;

static void *await_result(void *unused) {
    LOCK(&waiters);
    cue("waiting");
    pthread_cond_wait(ready, &waiters);
    long found = *result;
    UNLOCK(&waiters);
    cue("answered");
    return (void *)found;
}

static void *give_result(void *unused) {
    if (!control) LOCK(&unrelated);
    *result = 42;
    for (; !cued("answered"); usleep(20000)) pthread_cond_signal(ready);
    if (!control) UNLOCK(&unrelated);
    return unused;
}

int main(int argc, char **argv) {
    control = IS_CONTROL, ready = apart(sizeof *ready), result = apart(sizeof *result);
    pthread_t giver = spawn(give_result, 0), waiter = spawn(await_result, 0);
    long found = join(waiter);
    join(giver);
    ANSWER(found == 42, "the woken thread found %ld", found);
}
