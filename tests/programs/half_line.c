// Prints a line and a half, and the rest once there is a file called "stop".
#include <stdio.h>
#include <unistd.h>

int main(void) {
    fputs("begun\nall is ", stdout), fflush(stdout);
    while (access("stop", F_OK)) usleep(10000);
    return puts("done") < 0;
}
