/* Runs a child until the script has read on, and then waits. In the control it does not wait for that in a child. */
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char **arguments) {
    if (system(count > 1 ? "touch begun; until [ -e read ]; do sleep 0.01; done" : "true")) return 1;
    if (count == 1) fclose(fopen("begun", "w"));
    while (access("read", F_OK)) usleep(10000);
    fputs("reaped\n", stderr);
    while (access("finish", F_OK)) usleep(10000);
}
