/* Usage: steps COUNT. In each step of 40 ms it reads a line of its input, and prints its number. */
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    for (long step = 0, number; step < atol(argv[1]) && scanf("%ld", &number) == 1; step++) {
        printf("step %ld\n", number);
        fflush(stdout);
        fprintf(stderr, "at %ld\n", step);
        usleep(40000);
    }
    return 0;
}
