/* Prints more than any pipe holds, and exits at SIGTERM. */
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void leave(int signal) { _exit(42); }

int main(void) {
    signal(SIGTERM, leave);
    for (int line = 1; line <= 500000; line++) printf("%d\n", line);
    fflush(stdout), fputs("ready\n", stderr);
    for (;;) usleep(10000);
}
