/* An OpenMP program, which the command must refuse. */
#include <stdio.h>

int main(void) {
#pragma omp parallel
    puts("hello");
    return 0;
}
