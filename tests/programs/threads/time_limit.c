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

static void *tick_for_the_program(void *unused) {
    CHECK(setitimer(ITIMER_PROF, &(struct itimerval){{0, 200000}, {0, 200000}}, NULL) == 0);
    return unused;
}

static void repeat(void) {
    struct itimerval timer;
    finish(start(tick_for_the_program, NULL));
    for (int round = 0; round < 3; round++) expired = 0, finish(start(search, NULL));
    CHECK(getitimer(ITIMER_PROF, &timer) == 0);
    printf("%d %d\n", expired, timer.it_interval.tv_usec >= 200000);
}

int main(int argc, char **argv) {
    timer_t made;
    if (argc > 1 && !strcmp(argv[1], "create")) CHECK(timer_create(CLOCK_PROCESS_CPUTIME_ID, NULL, &made) == 0);
    signal(SIGPROF, expire), signal(SIGVTALRM, expire);
    if (argc > 1 && !strcmp(argv[1], "repeat")) return repeat(), 0;
    for (int timer = ITIMER_VIRTUAL; timer <= ITIMER_PROF; timer++) {
        expired = 0;
        CHECK(setitimer(timer, &(struct itimerval){.it_value = {0, 500000}}, NULL) == 0);
        finish(start(search, NULL));
        printf("%d\n", expired);
    }
}
