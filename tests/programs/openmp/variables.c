/* Shows what the runtime has made of its variables. A thread uses as many megabytes of its stack as the argument says. */
#include <omp.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    int threads = 0, aligned = 0, refused = 0;
#pragma omp parallel num_threads(2) reduction(+ : threads)
#pragma omp parallel num_threads(2) reduction(+ : threads)
    threads++;
#pragma omp parallel num_threads(2) reduction(+ : aligned, refused)
    if (omp_get_thread_num() == 1) {
        volatile char *deep = alloca((atol(argv[1]) << 20) + 1);
        for (long at = atol(argv[1]) << 20; at >= 0; at -= 1 << 18) deep[at] = 1;
        for (int at = 0; at < 4; at++) aligned += (long)omp_alloc(100, omp_null_allocator) % 4096 == 0;
        refused = !omp_alloc(1 << 20, omp_null_allocator);
    }
    long allocator = (long)omp_get_default_allocator();
    printf("%d %d %d %d %ld\n", threads, omp_get_max_threads(), aligned == 4, refused, allocator < 100 ? allocator : 100);
}
