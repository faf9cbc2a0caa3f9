/* Signals of timers and children, whichever thread has caused them. The argument names one story. */
#include "common.h"
#include <poll.h>
#include <signal.h>
#include <spawn.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/time.h>
#include <sys/wait.h>

static volatile sig_atomic_t count, code, value, status;
static pthread_barrier_t barrier;
static sigset_t none, wanted;
static int ends[2];

static void note(int signal, siginfo_t *info, void *context) {
    code = info->si_code, count++;
    if (signal == SIGCHLD) status = info->si_status;
    else value = info->si_value.sival_int;
}

static void catch(int signal) {
    CHECK(sigaction(signal, &(struct sigaction){.sa_sigaction = note, .sa_flags = SA_SIGINFO | SA_RESTART}, NULL) == 0);
}

static void block(void) { CHECK(pthread_sigmask(SIG_BLOCK, &wanted, NULL) == 0); }

static void *set_timer(void *unused) {
    timer_t timer;
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1, .sigev_value.sival_int = 42};
    CHECK(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
    CHECK(timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 300000000}, NULL) == 0);
    return unused;
}

static void *start_child(void *unused) {
    pid_t child;
    CHECK(posix_spawnp(&child, "sh", NULL, NULL, (char *[]){"sh", "-c", "sleep 0.3; exit 3", NULL}, environ) == 0);
    return unused;
}

static void take_by_waiting(int signals) {
    int seen[NSIG] = {0};
    siginfo_t info;
    while (signals--) {
        CHECK(sigwaitinfo(&wanted, &info) > 0);
        seen[info.si_signo] = info.si_signo == SIGCHLD ? info.si_status : info.si_signo == SIGUSR1 ? info.si_value.sival_int : 1;
    }
    printf("%d %d %d\n", seen[SIGALRM], seen[SIGUSR1], seen[SIGCHLD]);
}

static void *cause_all(void *unused) {
    alarm(1), set_timer(NULL), start_child(NULL);
    pthread_barrier_wait(&barrier);
    return unused;
}

static void of_threads(void) {
    block();
    pthread_t thread = start(cause_all, NULL);
    take_by_waiting(3);
    pthread_barrier_wait(&barrier), finish(thread);
    finish(start(set_timer, NULL)), finish(start(start_child, NULL));
    take_by_waiting(2);
}

static void *take_by_handler(void *unused) {
    while (count < 2) sigsuspend(&none);
    return unused;
}

static void information(void) {
    block(), catch(SIGUSR1), catch(SIGCHLD);
    pthread_t thread = start(take_by_handler, NULL);
    set_timer(NULL), start_child(NULL), finish(thread);
    printf("%d %d\n", value, status);
}

static void full_masks(void) {
    sigset_t others;
    block(), catch(SIGALRM);
    CHECK(sigfillset(&others) == 0 && sigdelset(&others, SIGALRM) == 0 && raise(SIGALRM) == 0);
    CHECK(pselect(0, NULL, NULL, NULL, NULL, &others) < 0 && count == 1);
    CHECK(sigfillset(&others) == 0 && sigdelset(&others, SIGALRM) == 0 && raise(SIGALRM) == 0);
    CHECK(epoll_pwait2(epoll_create1(0), &(struct epoll_event){0}, 1, NULL, &others) < 0 && count == 2);
}

static void *start_meter(void *unused) {
    catch(SIGALRM);
    CHECK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 20000}, {0, 20000}}, NULL) == 0);
    return unused;
}

static void *outlast_meter(void *unused) {
    block();
    finish(start(start_meter, NULL));
    for (int i = 0; i < 30; i++) usleep(10000);
    return unused;
}

static void meter(void) { finish(start(outlast_meter, NULL)); }

static void tell(int signal) { CHECK(write(ends[1], "x", 1) == 1); }

static void *stay_idle(void *unused) {
    for (;;) pause();
    return unused;
}

static void self_pipe(void) {
    CHECK(pipe(ends) == 0 && signal(SIGALRM, tell) != SIG_ERR);
    start(stay_idle, NULL), block(), alarm(1);
    while (poll(&(struct pollfd){ends[0], POLLIN}, 1, -1) < 0) {}
}

static void *count_ticks(void *unused) {
    CHECK(pthread_sigmask(SIG_UNBLOCK, &wanted, NULL) == 0);
    while (count < 20) usleep(10000);
    return unused;
}

/* The next tick is pending as soon as one has been taken. */
static void ticks(void) {
    block(), catch(SIGALRM);
    pthread_t thread = start(count_ticks, NULL);
    ualarm(5000, 5000), finish(thread), ualarm(0, 0);
}

int main(int count, char **arguments) {
#define STORY(name) (!strcmp(arguments[1], #name) ? name() : (void)0)
    CHECK(count == 2 && pthread_barrier_init(&barrier, NULL, 2) == 0);
    sigaddset(&wanted, SIGALRM), sigaddset(&wanted, SIGUSR1), sigaddset(&wanted, SIGCHLD);
    STORY(of_threads), STORY(information), STORY(full_masks), STORY(meter), STORY(self_pipe), STORY(ticks);
}
