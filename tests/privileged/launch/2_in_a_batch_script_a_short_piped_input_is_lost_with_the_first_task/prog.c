/* Works until the file `go` is there, and then sums the numbers on standard input. */
#include <stdio.h>
#include <unistd.h>

int main(void) {
    long sum = 0, value;
    for (int step = 0; access("go", F_OK) != 0; step++) {
        long threads = 0;
#pragma omp parallel reduction(+ : threads)
        threads++;
        fprintf(stderr, "%ld threads at %d\n", threads, step);
        usleep(50000);
    }
    while (scanf("%ld", &value) == 1) sum += value;
    printf("sum %ld\n", sum);
    return 0;
}
