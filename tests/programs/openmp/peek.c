/* Each of three threads reads a word on the next one's stack. */
#include <omp.h>
#include <stdio.h>
int main(void) {
    long *shown[3], sum = 0;
#pragma omp parallel num_threads(3) reduction(+ : sum)
    {
        long me = omp_get_thread_num();
        shown[me] = &me;
#pragma omp barrier
        sum += *shown[(me + 1) % 3];
#pragma omp barrier
    }
    printf("%ld\n", sum);
}
