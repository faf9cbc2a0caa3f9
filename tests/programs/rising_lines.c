// Once there is a file called "go", prints numbered lines until there is one called "stop".
#include <stdio.h>
#include <unistd.h>

int main(void) {
    while (access("go", F_OK)) usleep(10000);
    for (int line = 0; line % 100 || access("stop", F_OK); line++) {
        printf("%099d\n", line);
        if (line % 100 == 0) usleep(10000);
    }
}
