/* A build for processors that has kept the directives which move its data to a device and back. */
#include <stdio.h>

enum { COUNT = 10000 };
static long squares[COUNT];

int main(void) {
    long sum = 0;
#pragma omp target enter data map(to : sum)
#pragma omp target data map(tofrom : squares)
    {
#pragma omp parallel for
        for (long i = 0; i < COUNT; i++) squares[i] = i * i;
#pragma omp target update from(squares[ : 1])
    }
    for (long i = 0; i < COUNT; i++) sum += squares[i];
#pragma omp target exit data map(release : sum)
    printf("%ld\n", sum);
}
