/* Holds a node's event loop for so many seconds, as a long turn does. Its other threads run on. Exits with 77 if it may not. */
#include <stdlib.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
    pid_t loop = argc == 3 ? atoi(argv[1]) : 0;
    if (ptrace(PTRACE_SEIZE, loop, 0, 0)) return 77;
    if (ptrace(PTRACE_INTERRUPT, loop, 0, 0) || waitpid(loop, NULL, __WALL) != loop) return 1;
    sleep(atoi(argv[2]));
    return ptrace(PTRACE_DETACH, loop, 0, 0) != 0;
}
