/* Says how many threads its team has, and whether the last has a process of its own. */
#include <omp.h>
#include <stdio.h>
#include <sys/auxv.h>
#include <string.h>

int main(void) {
    /* The kernel gives each process other random bytes. */
    static char first[16], last[16];
    int threads = 0;
#pragma omp parallel reduction(+ : threads)
    {
        threads++;
        if (omp_get_thread_num() == 0) memcpy(first, (void *)getauxval(AT_RANDOM), 16);
        if (omp_get_thread_num() == omp_get_num_threads() - 1) memcpy(last, (void *)getauxval(AT_RANDOM), 16);
    }
    printf("%d %s\n", threads, memcmp(first, last, 16) ? "apart" : "together");
}
