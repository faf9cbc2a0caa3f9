/* `main` limits the processor time of a search, which another thread does. */
#include "common.h"
#include <signal.h>
#include <sys/time.h>

static volatile sig_atomic_t expired;

static void expire(int signal) { expired = signal; }

static void *search(void *unused) {
    while (!expired)
        for (volatile long step = 0; step < 1000000; step++) {}
    return unused;
}

int main(void) {
    signal(SIGPROF, expire), signal(SIGVTALRM, expire);
    for (int timer = ITIMER_VIRTUAL; timer <= ITIMER_PROF; timer++) {
        expired = 0;
        CHECK(setitimer(timer, &(struct itimerval){.it_value = {0, 500000}}, NULL) == 0);
        finish(start(search, NULL));
        printf("%d\n", expired);
    }
}
