/* A handler for crashes asks for the alternate stack, but not in the control. Another does not, and has 100 KB of locals. */
#include "common.h"

static struct { char data[64 << 10], stack[64 << 10]; } own;

static void crash(int signal) { _exit(9); }

static void report(int signal) {
    volatile char text[100 << 10];
    for (size_t at = 0; at < sizeof text; at++) text[at] = 'x';
}

static void *take(void *unused) {
    NEED(!sigaltstack(&(stack_t){.ss_sp = own.stack, .ss_size = sizeof own.stack}, NULL));
    raise(SIGUSR1);
    return NULL;
}

int main(int argc, char **argv) {
    lockclock_barrier();
    sigaction(SIGABRT, &(struct sigaction){.sa_handler = crash, .sa_flags = IS_CONTROL ? 0 : SA_ONSTACK}, NULL);
    signal(SIGUSR1, report);
    join(spawn(take, 0));
    int changed = 0;
    for (size_t at = 0; at < sizeof own.data; at++) changed += own.data[at] != 0;
    ANSWER(!changed, "%d bytes below the alternate stack are overwritten", changed);
}
