/* Prints how many cores each thread of the default team may use, and the processors that it counts.
   It first waits while the file of its argument exists. */
#define _GNU_SOURCE
#include <omp.h>
#include <sched.h>
#include <stdio.h>
#include <unistd.h>

enum { MAX_THREADS = 64 };
static int cores[MAX_THREADS];

int main(int count, char **arguments) {
    long processors = sysconf(_SC_NPROCESSORS_ONLN);
    int threads = 0, dissenters = 0;
#pragma omp parallel reduction(+ : threads)
    threads++;
    fprintf(stderr, "ready\n");
    while (count > 1 && !access(arguments[1], F_OK)) usleep(20000);
    /* One more thread, which is started only now. */
#pragma omp parallel reduction(+ : dissenters) num_threads(threads + 1)
    {
        cpu_set_t allowed;
        sched_getaffinity(0, sizeof allowed, &allowed);
        cores[omp_get_thread_num() % MAX_THREADS] = CPU_COUNT(&allowed);
        dissenters += sysconf(_SC_NPROCESSORS_ONLN) != processors || omp_get_num_procs() != processors;
    }
    printf("%ld processors, %d dissenters:", processors, dissenters);
    for (int thread = 0; thread < threads; thread++) printf(" %d", cores[thread % MAX_THREADS]);
    printf("\n");
}
