/* A timer ticks with a handler that is slower than its period. It is stopped, and then set to fire once. */
#include "common.h"
#include <signal.h>

static volatile sig_atomic_t ticks, overruns = -1, is_once;

static void tick(int signal, siginfo_t *info, void *context) {
    if (is_once) overruns = info->si_overrun;
    else if (++ticks <= 3) usleep(30000);
}

static void *rest(void *unused) { return unused; }

int main(void) {
    timer_t timer;
    finish(start(rest, NULL));
    CHECK(sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = tick, .sa_flags = SA_SIGINFO}, NULL) == 0);
    CHECK(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1}, &timer) == 0);
    CHECK(timer_settime(timer, 0, &(struct itimerspec){{0, 5000000}, {0, 5000000}}, NULL) == 0);
    while (ticks < 3) usleep(1000);
    CHECK(timer_settime(timer, 0, &(struct itimerspec){0}, NULL) == 0);
    usleep(1000), is_once = 1;
    CHECK(timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 10000000}, NULL) == 0);
    while (overruns < 0) usleep(1000);
    printf("%d\n", overruns);
}
