/* Prints 200,000 numbered lines of 100 bytes in five seconds, and ends once the file "go" exists. */
#include <stdio.h>
#include <unistd.h>

int main(void) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    fprintf(stderr, "ready under %d\n", getppid());
    for (int i = 0; i < 200000; i++) {
        printf("%099d\n", i);
        if (i % 400 == 0) usleep(10000);
    }
    while (access("go", F_OK)) usleep(20000);
}
