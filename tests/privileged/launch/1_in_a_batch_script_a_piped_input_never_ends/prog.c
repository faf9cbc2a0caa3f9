/* Sums the numbers on standard input, and counts a team's threads. */
#include <stdio.h>

int main(void) {
    long sum = 0, value, threads = 0;
#pragma omp parallel reduction(+ : threads)
    threads++;
    fputs("reading\n", stderr);
    while (scanf("%ld", &value) == 1) sum += value;
    printf("sum %ld by %ld threads\n", sum, threads);
    return 0;
}
