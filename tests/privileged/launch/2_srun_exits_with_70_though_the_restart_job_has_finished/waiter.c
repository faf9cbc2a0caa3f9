/* Writes a line to a file, waits, and writes another. */
#include <stdio.h>
#include <unistd.h>

int main(void) {
    FILE *log = fopen("log", "w");
    fputs("begun\n", log);
    fflush(log);
    fputs("ready\n", stderr);
    while (access("go", F_OK)) usleep(10000);
    fputs("done\n", log);
    puts("done");
}
