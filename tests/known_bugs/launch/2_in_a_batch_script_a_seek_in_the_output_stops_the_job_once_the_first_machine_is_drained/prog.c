/* Prints a header, works until the file `go` is there, and last fills the header in. */
#include <stdio.h>
#include <unistd.h>

int main(void) {
    puts("count 0");
    fflush(stdout);
    for (int step = 0; access("go", F_OK) != 0; step++) {
        long threads = 0;
#pragma omp parallel reduction(+ : threads)
        threads++;
        fprintf(stderr, "%ld threads at %d\n", threads, step);
        usleep(50000);
    }
    puts("body");
    rewind(stdout);
    puts("count 1");
    return 0;
}
