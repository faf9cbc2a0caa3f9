/* Usage: ticks COUNT. Prints a line every 20 ms, and touches no file. */
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    for (long step = 0; step < atol(argv[1]); step++) {
        printf("step %ld\n", step);
        fflush(stdout);
        usleep(20000);
    }
    fprintf(stderr, "the program has ended\n");
    return 0;
}
