/* A timer ticks with a handler that is slower than its period. It is stopped, and then set to fire once. Given an argument,
   other threads do that. With -DRANK it is a rank. */
#include "common.h"
#include <signal.h>

static volatile sig_atomic_t ticks, overruns = -1, is_once;
static timer_t timer;

static void tick(int signal, siginfo_t *info, void *context) {
    if (is_once) overruns = info->si_overrun;
    else if (++ticks <= 3) usleep(30000);
}

static void *rest(void *unused) { return unused; }

static void *set(void *times) {
    CHECK(timer_settime(timer, 0, times, NULL) == 0);
    return NULL;
}

int main(int count, char **arguments) {
    static struct itimerspec never, once = {.it_value.tv_nsec = 10000000};
#ifdef RANK
    int lockclock_barrier(void);
    lockclock_barrier();
#else
    finish(start(rest, NULL));
#endif
    CHECK(sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = tick, .sa_flags = SA_SIGINFO}, NULL) == 0);
    CHECK(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1}, &timer) == 0);
    CHECK(timer_settime(timer, 0, &(struct itimerspec){{0, 5000000}, {0, 5000000}}, NULL) == 0);
    while (ticks < 3) usleep(1000);
    count > 1 ? finish(start(set, &never)) : set(&never);
    usleep(1000), is_once = 1;
    count > 1 ? finish(start(set, &once)) : set(&once);
    while (overruns < 0) usleep(1000);
    printf("%d\n", overruns);
}
