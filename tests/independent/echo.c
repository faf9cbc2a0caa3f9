/* Copies its input, then ends with the given status, or by the given signal if that is negative. */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

int main(int count, char **arguments) {
    int how = atoi(arguments[count - 1]);
    for (int byte; (byte = getchar()) != EOF;) putchar(byte);
    fflush(stdout);
    if (how < 0) raise(-how);
    return how;
}
