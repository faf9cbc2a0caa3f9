// Times atomic instructions: on private memory, on a shared word of each thread's own, and on one word for all.
//
//   lockclock cc -O2 -pthread benchmarks/atomics.c -o atomics
//   lockclock run --nodes 4 -- ./atomics 8

#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static pthread_barrier_t all;
static atomic_long count;
static double sum;
static long threads;

__attribute__((noinline)) static void add(void *word) { atomic_fetch_add((atomic_long *)word, 1); }

// What `omp atomic` and a reduction do with a floating-point number.
__attribute__((noinline)) static void add_by_swapping(void *word) {
    double old = *(volatile double *)word, new;
    do new = old + 1;
    while (!__atomic_compare_exchange((double *)word, &old, &new, 0, __ATOMIC_RELAXED, __ATOMIC_RELAXED));
}

static void fence(void *unused) { atomic_thread_fence(memory_order_seq_cst); }

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + 1e-9 * time.tv_nsec;
}

static void measure(const char *name, void (*operation)(void *), void *word, long rounds) {
    pthread_barrier_wait(&all);
    double start = now();
    for (long round = 0; round < rounds; round++) operation(word);
    if (pthread_barrier_wait(&all) == PTHREAD_BARRIER_SERIAL_THREAD)
        printf("%-24s %10.3f us for one in each thread\n", name, 1e6 * (now() - start) / rounds);
}

static void *work(void *unused) {
    atomic_long private = 0;
    measure("private", add, &private, 1000000);
    measure("fence", fence, NULL, 2000);
    measure("own word", add, calloc(1, 4096), 2000);
    measure("one word", add, &count, 200);
    measure("one word, by swapping", add_by_swapping, &sum, 200);
    return unused;
}

int main(int argument_count, char **arguments) {
    threads = argument_count > 1 ? atol(arguments[1]) : 4;
    pthread_t handles[threads];
    pthread_barrier_init(&all, NULL, threads);
    for (long i = 0; i < threads; i++) pthread_create(&handles[i], NULL, work, NULL);
    for (long i = 0; i < threads; i++) pthread_join(handles[i], NULL);
    return count != 200 * threads || sum != 200 * threads;
}
