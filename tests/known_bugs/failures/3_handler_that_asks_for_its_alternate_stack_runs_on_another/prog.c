/* A second thread gives its handler a stack of 16 KB, or in the control of 64. */
#include "common.h"
#include <signal.h>

static char stack[64 << 10], *volatile frame;

static void note(int signal) { frame = __builtin_frame_address(0); }

static void *take(void *bytes) {
    NEED(!sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = (size_t)bytes}, NULL));
    raise(SIGUSR1);
    return NULL;
}

int main(int argc, char **argv) {
    lockclock_barrier();
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = note, .sa_flags = SA_ONSTACK}, NULL);
    join(spawn(take, (void *)(IS_CONTROL ? sizeof stack : sizeof stack / 4)));
    ANSWER(stack < frame && frame < stack + sizeof stack, "the handler's frame is at %p, and its stack at %p", frame, stack);
}
