/* Prints one line, and another once the file "go" exists. */
#include <stdio.h>
#include <unistd.h>

int main(void) {
    fprintf(stderr, "ready under %d\n", getppid());
    puts("first"), fflush(stdout);
    while (access("go", F_OK)) usleep(20000);
    puts("second");
}
