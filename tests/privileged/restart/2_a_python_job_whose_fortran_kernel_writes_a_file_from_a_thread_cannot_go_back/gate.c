#include <stdio.h>
#include <unistd.h>

void gate(void) {
    fputs("at one\n", stderr);
    while (access("one.cue", F_OK)) usleep(5000);
}
