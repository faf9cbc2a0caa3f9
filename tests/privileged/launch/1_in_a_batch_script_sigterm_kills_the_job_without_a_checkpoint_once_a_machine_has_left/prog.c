/* Works for ever, and tells of its progress as errors. */
#include <stdio.h>
#include <unistd.h>

int main(void) {
    for (long step = 0;; step++) {
        long threads = 0;
#pragma omp parallel reduction(+ : threads)
        threads++;
        fprintf(stderr, "%ld threads at %ld\n", threads, step);
        usleep(50000);
    }
}
