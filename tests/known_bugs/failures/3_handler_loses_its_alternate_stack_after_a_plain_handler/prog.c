/* A second thread takes a signal whose handler lacks SA_ONSTACK, but not in the control. Then it takes one whose handler has that. */
#include "common.h"

static char stack[64 << 10], *volatile frame;

static void note(int signal) { frame = __builtin_frame_address(0); }

static void *take(void *unused) {
    NEED(!sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = sizeof stack}, NULL));
    if (!control) raise(SIGUSR2);
    raise(SIGUSR1);
    return NULL;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    lockclock_barrier();
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = note, .sa_flags = SA_ONSTACK}, NULL);
    signal(SIGUSR2, note);
    join(spawn(take, 0));
    ANSWER(stack < frame && frame < stack + sizeof stack, "the handler's frame is at %p, and its stack at %p", frame, stack);
}
