/* While main holds one mutex for 4 s, a thread of the same rank asks for another, which is free, with a deadline 1 s away. */
#include "common.h"

static struct { pthread_mutex_t held, spare; } *shared;

static void *ask(void *unused) {
    struct timespec deadline;
    clock_gettime(CLOCK_REALTIME, &deadline);
    deadline.tv_sec++;
    long error = pthread_mutex_timedlock(&shared->spare, &deadline);
    if (!error) UNLOCK(&shared->spare);
    return (void *)error;
}

int main(int argc, char **argv) {
    shared = lockclock_region("shared", sizeof *shared);
    if (!IS_CONTROL) LOCK(&shared->held);
    pthread_t asker = spawn(ask, 0);
    sleep(4);
    if (!IS_CONTROL) UNLOCK(&shared->held);
    long error = join(asker);
    ANSWER(!error, "the timed lock of a free mutex gave: %s", strerror(error));
}
