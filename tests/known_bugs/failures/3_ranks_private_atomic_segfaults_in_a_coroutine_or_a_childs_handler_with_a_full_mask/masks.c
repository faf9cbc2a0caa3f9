/* An atomic add on private memory, in a coroutine or in a child's handler that blocks all signals. */
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>
void *lockclock_region(const char *, size_t);
#ifdef OPEN
#define sigfillset sigemptyset
#endif
static volatile long count;
static char stack[1 << 18];

static void add() { __sync_fetch_and_add(&count, 1); }

int main(int unused, char **arguments) {
    lockclock_region("r", 4096);
    if (strcmp(arguments[1], "coroutine") == 0) {
        static ucontext_t caller, coroutine;
        getcontext(&coroutine);
        coroutine.uc_stack = (stack_t){.ss_sp = stack, .ss_size = sizeof stack}, coroutine.uc_link = &caller;
        sigfillset(&coroutine.uc_sigmask);
        makecontext(&coroutine, add, 0), swapcontext(&caller, &coroutine);
        printf("%ld\n", count);
    } else if (fork() == 0) {
        struct sigaction action = {.sa_handler = add};
        sigfillset(&action.sa_mask);
        sigaction(SIGUSR1, &action, 0), raise(SIGUSR1);
        _exit(count);
    } else {
        int status;
        wait(&status);
        printf(WIFEXITED(status) ? "%d\n" : "signal %d\n", WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status));
    }
}
