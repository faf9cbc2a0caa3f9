/* main blocks the signal of a repeating timer, and leaves it to a thread. */
#include "common.h"
#include <stdatomic.h>

enum { NAP_MICROSECONDS = 10000, MOST_NAPS = 600 };
static atomic_int ticks;
static sigset_t alarms;

static void tick(int signal) { ticks++; }

static void *count_ticks(void *wanted) {
    int seen = 0, naps = 0;
    pthread_sigmask(SIG_UNBLOCK, &alarms, NULL);
    while (seen < (long)wanted && naps < MOST_NAPS) {
        naps = usleep(NAP_MICROSECONDS) ? naps : naps + 1;
        if (ticks != seen) seen = ticks, naps = 0;
    }
    ANSWER(naps < MOST_NAPS, "after tick %d, the thread slept %d times for 10 ms without another", seen, naps);
    return NULL;
}

int main(int argc, char **argv) {
    int period = IS_CONTROL ? 500000 : 5000;
    signal(SIGALRM, tick);
    sigaddset(&alarms, SIGALRM);
    pthread_sigmask(SIG_BLOCK, &alarms, NULL);
    pthread_t counter = spawn(count_ticks, IS_CONTROL ? 12 : 60);
    ualarm(period, period);
    join(counter);
    ualarm(0, 0);
}
