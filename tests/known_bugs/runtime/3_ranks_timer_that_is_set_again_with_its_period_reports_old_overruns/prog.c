/* A rank's timer ticks with a handler that is slower than its period. It is stopped, and started again with the same period. */
#include "common.h"
static volatile sig_atomic_t ticks, overruns = -1, is_anew;
static void tick(int signal, siginfo_t *info, void *context) {
    if (!is_anew && ++ticks <= 3) usleep(300000);
    else if (is_anew && overruns < 0) overruns = info->si_overrun;
}
int main(int argc, char **argv) {
    timer_t timer;
    struct itimerspec times = {{0, 50000000}, {0, 50000000}};
    lockclock_barrier();
    sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = tick, .sa_flags = SA_SIGINFO}, 0);
    NEED(!timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1}, &timer));
    timer_settime(timer, 0, &times, 0);
    while (ticks < 3) usleep(1000);
    timer_settime(timer, 0, &(struct itimerspec){0}, 0);
    usleep(1000), is_anew = 1, times.it_interval.tv_nsec += IS_CONTROL;
    timer_settime(timer, 0, &times, 0);
    while (overruns < 0) usleep(1000);
    ANSWER(overruns < 10, "its first tick had %d overruns", overruns);
}
