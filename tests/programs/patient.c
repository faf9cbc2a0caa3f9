// Prints a line, and another once there is a file called "stop".
#include <stdio.h>
#include <unistd.h>

int main(void) {
    puts("begun"), fflush(stdout);
    fputs("ready\n", stderr);
    while (access("stop", F_OK))
        if (usleep(10000)) return 1;
    return puts("done") < 0;
}
