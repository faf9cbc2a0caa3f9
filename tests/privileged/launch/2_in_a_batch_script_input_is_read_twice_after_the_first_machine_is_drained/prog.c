/* Copies one line, and takes no byte beyond it. Then it works until the file `go` is there. */
#include <stdio.h>
#include <unistd.h>

int main(void) {
    for (char byte = 0; byte != '\n' && read(0, &byte, 1) == 1;) putchar(byte);
    for (int step = 0; access("go", F_OK) != 0; step++) {
        long threads = 0;
#pragma omp parallel reduction(+ : threads)
        threads++;
        fprintf(stderr, "%ld threads at %d\n", threads, step);
        usleep(50000);
    }
    return 0;
}
