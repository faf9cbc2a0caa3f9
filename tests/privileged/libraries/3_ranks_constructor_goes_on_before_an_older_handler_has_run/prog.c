#include "common.h"
#include <dlfcn.h>

static volatile sig_atomic_t signals;
static int way, late, ends[2];

static void count(int number) {
    signals++;
    if (way == 2) write(ends[1], "", 1);
}

/* Has a child send the signal once this process sleeps in its read of the pipe. */
static void interrupt_later(void) {
    char script[200];
    sprintf(script, "(until grep -q '^%d %#x ' /proc/%d/syscall; do sleep 0.05; done; kill -ALRM %d) &", SYS_read, ends[0], getpid(), getpid());
    NEED(!system(script));
}

void get_signal(void) {
    int before = signals;
    sigset_t alarms, others;
    sigemptyset(&alarms), sigaddset(&alarms, SIGALRM);
    if (way == 0) raise(SIGALRM);
    else if (way == 2) read(ends[0], &(char){0}, 1);
    else sigprocmask(SIG_BLOCK, &alarms, &others), ualarm(1000, 0), sigsuspend(&others), sigprocmask(SIG_SETMASK, &others, 0);
    late |= (signals == before) << way;
}

int main(int argc, char **argv) {
    NEED(lockclock_region("unused", 1) && !pipe(ends));
    signal(SIGALRM, count);
    if (IS_CONTROL) setenv("CONTROL", "1", 1);
    for (way = 0; way < 3; way++) {
        if (way == 2) interrupt_later();
        void *plugin = dlopen("./libplugin.so", RTLD_NOW);
        NEED(plugin && !dlclose(plugin));
        if (IS_CONTROL) get_signal();
    }
    lockclock_barrier();
    ANSWER(!late && signals == 3, "%d signals; the mask of late handlers is %d", signals, late);
}
