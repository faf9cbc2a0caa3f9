/* A handler that is slower than its timer counts every period, in either way that there is to ask. */
#include "common.h"
#include <signal.h>
#include <time.h>

enum { PERIOD_NS = 1000000, SIGNALS = 100 };
static timer_t timer;
static volatile long signals, by_signal, by_call;
static volatile double last;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e9 + time.tv_nsec;
}

/* The later signals are handled quickly, so that the timer has been left alone for a while at the end. */
static void count(int signal, siginfo_t *info, void *context) {
    if (signals == SIGNALS) return;
    last = now();
    by_signal += 1 + info->si_overrun, by_call += 1 + timer_getoverrun(timer);
    while (signals < SIGNALS / 2 && now() - last < 2 * PERIOD_NS) {}
    signals++;
}

int main(void) {
    sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = count, .sa_flags = SA_SIGINFO}, NULL);
    CHECK(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN}, &timer) == 0);
    double began = now();
    CHECK(timer_settime(timer, 0, &(struct itimerspec){{0, PERIOD_NS}, {0, PERIOD_NS}}, NULL) == 0);
    while (signals < SIGNALS) usleep(1000);
    double due = (last - began) / PERIOD_NS;
    CHECK(by_signal > 0.7 * due && by_call > 0.7 * due);
}
