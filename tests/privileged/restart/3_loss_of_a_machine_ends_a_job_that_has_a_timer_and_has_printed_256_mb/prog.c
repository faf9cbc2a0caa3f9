/* Prints so many megabytes while it has a timer, and waits for the file `go`. */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

int main(int argc, char **argv) {
    static char lines[1 << 16];
    timer_t timer;
    if (timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_NONE}, &timer)) return 3;
    for (size_t i = 0; i < sizeof lines; i++) lines[i] = i % 64 == 63 ? '\n' : 'x';
    for (int i = 0; i < atoi(argv[1]) * 16; i++) fwrite(lines, 1, sizeof lines, stdout);
    fflush(stdout);
    fputs("at the gate\n", stderr);
    while (access("go", F_OK)) usleep(20000);
}
