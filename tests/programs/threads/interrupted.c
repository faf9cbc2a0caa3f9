/* Signals to threads that wait for what is in other threads' processes. The argument names one story. */
#include "common.h"
#include <poll.h>
#include <signal.h>
#include <spawn.h>
#include <sys/time.h>
#include <sys/wait.h>

enum { WAITS = 40, PIPES = 8 };
static struct pollfd silent[PIPES];
static __thread volatile sig_atomic_t count;
static sigset_t alarms;
static pthread_barrier_t barrier;
static pid_t poller;

static void note(int signal) { count++; }

static void catch(int signal) { CHECK(sigaction(signal, &(struct sigaction){.sa_handler = note}, NULL) == 0); }

static void tick(long microseconds) {
    CHECK(setitimer(ITIMER_REAL, &(struct itimerval){{0, microseconds}, {0, microseconds}}, NULL) == 0);
}

static void *open_pipe(void *index) {
    int ends[2];
    CHECK(pipe(ends) == 0);
    silent[(long)index] = (struct pollfd){ends[0], POLLIN};
    return NULL;
}

static void open_pipes(void) {
    for (long i = 0; i < PIPES; i++) finish(start(open_pipe, (void *)i));
}

static void *poll_blocked(void *unused) {
    tick(20000);
    for (int i = 0; i < 5; i++) CHECK(ppoll(silent, PIPES, &(struct timespec){.tv_nsec = 50000000}, &alarms) == 0);
    tick(0);
    return unused;
}

static void masks(void) { catch(SIGALRM), open_pipes(), finish(start(poll_blocked, NULL)); }

static void *poll_until_signalled(void *unused) {
    poller = gettid();
    for (int i = 1; i <= WAITS; i++) {
        pthread_barrier_wait(&barrier);
        CHECK(ppoll(silent, PIPES, NULL, &alarms) < 0 && errno == EINTR && count == i);
    }
    return unused;
}

/* Only its wait has SIGALRM blocked and SIGUSR1 open. */
static int is_polling(void) {
    char line[256];
    unsigned long blocked = 0;
    snprintf(line, sizeof line, "/proc/%d/status", poller);
    FILE *status = fopen(line, "r");
    CHECK(status);
    while (fgets(line, sizeof line, status)) sscanf(line, "SigBlk: %lx", &blocked);
    fclose(status);
    return blocked >> (SIGALRM - 1) & 1 && !(blocked >> (SIGUSR1 - 1) & 1);
}

static void polls(void) {
    catch(SIGUSR1), open_pipes();
    pthread_t thread = start(poll_until_signalled, NULL);
    for (int i = 0; i < WAITS; i++) {
        pthread_barrier_wait(&barrier);
        while (!is_polling()) usleep(100);
        usleep(i * 50);
        CHECK(pthread_kill(thread, SIGUSR1) == 0);
    }
    finish(thread);
}

static pid_t start_sleep(char *seconds) {
    pid_t child;
    CHECK(posix_spawnp(&child, "sleep", NULL, NULL, (char *[]){"sleep", seconds, NULL}, environ) == 0);
    return child;
}

static void *start_sleeper(void *unused) { return (void *)(long)start_sleep("1000"); }

static void children(void) {
    pid_t sleeper = (long)finish(start(start_sleeper, NULL));
    catch(SIGCHLD), catch(SIGALRM);
    for (int i = 0; i < 3; i++) {
        pid_t child = start_sleep("0.1");
        printf("%d\n", wait(NULL) == child);
    }
    tick(20000);
    printf("%d\n", wait(NULL) < 0 && errno == EINTR);
    tick(0);
    CHECK(kill(sleeper, SIGKILL) == 0);
}

static void *look_for_pending(void *unused) {
    sigset_t pending;
    int signal;
    CHECK(sigpending(&pending) == 0 && !sigismember(&pending, SIGALRM));
    pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
    CHECK(sigpending(&pending) == 0 && sigismember(&pending, SIGALRM) && !sigismember(&pending, SIGUSR1));
    CHECK(sigwait(&alarms, &signal) == 0 && sigpending(&pending) == 0 && !sigismember(&pending, SIGALRM));
    return unused;
}

static void pending(void) {
    sigset_t both = alarms;
    CHECK(sigaddset(&both, SIGUSR1) == 0 && pthread_sigmask(SIG_BLOCK, &both, NULL) == 0);
    pthread_t thread = start(look_for_pending, NULL);
    pthread_barrier_wait(&barrier);
    CHECK(kill(getpid(), SIGALRM) == 0 && raise(SIGUSR1) == 0);
    pthread_barrier_wait(&barrier), finish(thread);
}

int main(int count, char **arguments) {
#define STORY(name) (!strcmp(arguments[1], #name) ? name() : (void)0)
    CHECK(count == 2 && pthread_barrier_init(&barrier, NULL, 2) == 0 && sigaddset(&alarms, SIGALRM) == 0);
    STORY(masks), STORY(polls), STORY(children), STORY(pending);
}
