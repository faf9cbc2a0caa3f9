/* A library that means libc's functions, since it was linked without versioned_library.c. */
#include <signal.h>
#include <unistd.h>

int (*prober)(pid_t, int) = kill;

static void wake(int signal) {}

int probe(void) { return kill(getpid(), 0) + prober(getpid(), 0); }

int await_alarm(void) {
    signal(SIGALRM, wake), ualarm(20000, 20000);
    int result = pause();
    ualarm(0, 0);
    return result;
}
