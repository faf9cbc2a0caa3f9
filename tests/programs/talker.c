// Prints more than a pipe holds, and ends once there is a file called "go".
#include <stdio.h>
#include <unistd.h>

int main(void) {
    for (int line = 1; line <= 50000; line++) printf("%d\n", line);
    fflush(stdout);
    while (access("go", F_OK) != 0) usleep(10000);
}
