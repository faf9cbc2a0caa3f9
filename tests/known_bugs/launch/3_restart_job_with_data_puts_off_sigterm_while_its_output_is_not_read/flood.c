/* Prints a megabyte of lines, says "ready", and runs on. */
#include <stdio.h>
#include <unistd.h>

int main(void) {
    fputs("ready\n", stderr);
    for (int i = 0; i < 100000; i++) printf("line %d\n", i);
    fflush(stdout);
    for (;;) usleep(100000);
}
