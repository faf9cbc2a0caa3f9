// Prints line N once there is a file "say-N", and then makes "said-N". It exits with 7 after the third.
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    for (int line = 1; line <= 3; line++) {
        char name[16];
        sprintf(name, "say-%d", line);
        while (access(name, F_OK)) usleep(10000);
        printf("line %d\n", line), fflush(stdout);
        sprintf(name, "said-%d", line);
        close(creat(name, 0644));
    }
    return 7;
}
