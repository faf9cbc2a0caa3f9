/* A section moves 10 from one account to another, and its thread dies halfway. The first half is done by pthread_once,
   and in the control by a plain call. */
#include "common.h"
MUTEX(mutex);
static pthread_once_t once = PTHREAD_ONCE_INIT;
static volatile long from = 100, to;

static void withdraw(void) { from -= 10; }

static void *move(void *unused) {
    LOCK(&mutex);
    if (control) withdraw();
    else pthread_once(&once, withdraw);
    die();
    to += 10;
    UNLOCK(&mutex);
    return unused;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    lockclock_handles_deaths();
    join(spawn(move, 0));
    LOCK(&mutex);
    ANSWER(from + to == 100, "the accounts have %ld of 100", from + to);
    UNLOCK(&mutex);
}
