/* Counts SIGUSR1 until SIGUSR2 comes, and tells of each on standard error. Its threads begin before it has a handler.
   With an argument it waits for the signals, in a thread of their own unless it is a rank: by "sigwait", or on a signalfd. That blocks
   in "read", "poll" and "select", and does not in "epoll". */
#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/signalfd.h>
#include <unistd.h>
#ifdef RANKS
#include <lockclock.h>
#endif

static volatile sig_atomic_t warnings, is_over;
static sigset_t both;
static pthread_barrier_t end;

static void take(int signal) {
    if (signal == SIGUSR2) is_over = 1;
    else warnings++, (void)!write(2, "warned\n", 7);
}

static void read_signals(const char *way) {
    int file = signalfd(-1, &both, strcmp(way, "epoll") ? 0 : SFD_NONBLOCK), events = epoll_create1(0);
    struct epoll_event event = {EPOLLIN};
    epoll_ctl(events, EPOLL_CTL_ADD, file, &event);
    for (struct signalfd_siginfo info; !is_over;) {
        fd_set set = {0};
        FD_SET(file, &set);
        if (!strcmp(way, "poll") && poll(&(struct pollfd){file, POLLIN}, 1, 1000) < 1) continue;
        if (!strcmp(way, "select") && select(file + 1, &set, NULL, NULL, NULL) < 1) continue;
        if (!strcmp(way, "epoll") && epoll_wait(events, &event, 1, -1) < 1) continue;
        if (read(file, &info, sizeof info) != sizeof info) {
            if (errno == EAGAIN) continue;
            break;
        }
        if (info.ssi_code == SI_USER && !info.ssi_errno && info.ssi_pid != (unsigned)getpid()) take(info.ssi_signo);
    }
}

static void *wait_for_signals(void *way) {
    if (strcmp(way, "sigwait")) read_signals(way);
    else for (int signal; !is_over && !sigwait(&both, &signal);) take(signal);
    return NULL;
}

static void *idle(void *unused) {
    pthread_barrier_wait(&end);
    return unused;
}

int main(int count, char **arguments) {
    pthread_t threads[4];
    int started = 0;
    sigaddset(&both, SIGUSR1), sigaddset(&both, SIGUSR2);
    if (count > 1) sigprocmask(SIG_BLOCK, &both, NULL);
#ifdef RANKS
    pthread_barrier_init(&end, NULL, 1);
    lockclock_barrier();
#else
    pthread_barrier_init(&end, NULL, 4);
    while (started < 3) pthread_create(&threads[started++], NULL, idle, NULL);
    if (count > 1) pthread_create(&threads[started++], NULL, wait_for_signals, arguments[1]);
#endif
    if (count == 1) signal(SIGUSR1, take), signal(SIGUSR2, take);
    fputs("ready\n", stderr);
    if (count > 1 && !started) wait_for_signals(arguments[1]);
    while (count == 1 && !is_over) usleep(10000);
    idle(NULL);
    while (started) pthread_join(threads[--started], NULL);
    printf("%d warnings\n", warnings);
}
