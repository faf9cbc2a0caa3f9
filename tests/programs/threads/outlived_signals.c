/* Signals for main, from a thread that the job may outlive. The argument says which. */
#include "common.h"
#include <signal.h>
#include <sys/syscall.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static sig_atomic_t is_asked;

static void note(int number) { is_asked = 1; }

static void *set_and_die(void *unused) {
    alarm(3);
    return syscall(SYS_tkill, gettid(), SIGKILL), unused;
}

/* It cannot know when main has fallen asleep. */
static void *ask(void *unused) {
    for (;; usleep(20000)) pthread_mutex_lock(&mutex), kill(getpid(), SIGUSR1), pthread_mutex_unlock(&mutex);
    return unused;
}

int main(int count, char **words) {
    if (!strcmp(words[1], "section")) {
        signal(SIGUSR1, note), start(ask, NULL), pause();
        _exit(!is_asked);
    }
    sigset_t alarms;
    handle_deaths();
    sigemptyset(&alarms), sigaddset(&alarms, SIGALRM), pthread_sigmask(SIG_BLOCK, &alarms, NULL);
    CHECK(pthread_join(start(set_and_die, NULL), NULL) == EOWNERDEAD);
    CHECK(sigwaitinfo(&alarms, NULL) == SIGALRM);
}
