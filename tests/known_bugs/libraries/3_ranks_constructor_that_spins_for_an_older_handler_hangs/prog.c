#include "common.h"
#include <dlfcn.h>

static volatile sig_atomic_t alarms;

static void count(int number) { alarms++; }

void await_alarm(void) {
    ualarm(1000, 0);
    while (!alarms) {}
}

int main(int argc, char **argv) {
    NEED(lockclock_region("unused", 1));
    signal(SIGALRM, count);
    if (IS_CONTROL) setenv("CONTROL", "1", 1);
    NEED(dlopen("./libplugin.so", RTLD_NOW));
    if (IS_CONTROL) await_alarm();
    lockclock_barrier();
    if (!lockclock_rank()) ANSWER(alarms == 1, "the handler has run %d times", alarms);
}
