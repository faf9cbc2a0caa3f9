// A timer's handler switches between two contexts, as preemptive user-level threads do. In the control it only asks for the switch.
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <ucontext.h>
#include <unistd.h>

enum { STACK = 1 << 18 };
static ucontext_t contexts[2];
static volatile int switches, is_due, is_control;

static void change(void) {
    int from = switches++ % 2;
    is_due = 0;
    swapcontext(&contexts[from], &contexts[!from]);
}

static void tick(int signal) {
    if (is_control) is_due = 1;
    else change();
}

static void other(void) {
    for (;;)
        if (is_due) change();
}

int main(int argc, char **argv) {
    is_control = !strcmp(argv[1], "control");
    getcontext(&contexts[1]);
    contexts[1].uc_stack.ss_sp = mmap(NULL, STACK, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
    contexts[1].uc_stack.ss_size = STACK;
    makecontext(&contexts[1], other, 0);
    signal(SIGALRM, tick);
    ualarm(10000, 10000);
    while (switches < 40)
        if (is_due) change();
    ualarm(0, 0);
    puts("RIGHT 40 switches");
}
