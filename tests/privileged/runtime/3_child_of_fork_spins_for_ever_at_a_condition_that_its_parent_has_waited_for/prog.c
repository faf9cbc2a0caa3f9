/* A child of fork waits out a deadline at a condition at which its parent has waited. In the control the parent has not. */
#include "common.h"
#include <sys/wait.h>

MUTEX(lock);
static pthread_cond_t never = PTHREAD_COND_INITIALIZER;

static void *nap(void *unused) {
    struct timespec end = {time(0) + 2};
    LOCK(&lock);
    while (pthread_cond_timedwait(&never, &lock, &end) != ETIMEDOUT) {}
    UNLOCK(&lock);
    return unused;
}

int main(int argc, char **argv) {
    if (!IS_CONTROL) join(spawn(nap, 0));
    if (!fork()) nap(0), _exit(0);
    int status;
    wait(&status);
    ANSWER(status == 0, "the child has ended with %d", status);
}
