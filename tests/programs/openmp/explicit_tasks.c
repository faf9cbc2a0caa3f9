/* Asks whether it is in an explicit task. The function is weak, since libgomp has it only from GCC 13 on. */
#include <stdio.h>

extern int omp_in_explicit_task(void) __attribute__((weak));

int main(void) {
    int in_task, in_inner_region;
#pragma omp parallel num_threads(2)
#pragma omp single
#pragma omp task
    {
        in_task = omp_in_explicit_task();
#pragma omp parallel num_threads(1)
        in_inner_region = omp_in_explicit_task();
    }
    printf("%d %d %d\n", omp_in_explicit_task(), in_task, in_inner_region);
}
