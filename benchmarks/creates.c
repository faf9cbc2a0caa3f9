// Times pthread_create, while the threads made so far either wait or work.
//
//   lockclock cc -O2 -pthread benchmarks/creates.c -o creates
//   lockclock run --nodes 64 -- ./creates 1024 work

#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { LOCKS = 20000, QUARTERS = 4 };

static struct record {
    pthread_mutex_t lock;
    long count;
    char rest[272];
} records[LOCKS];
static pthread_barrier_t never;

static double now(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void *work(void *number) {
    for (unsigned seed = (unsigned long)number;;) {
        struct record *record = &records[rand_r(&seed) % LOCKS];
        pthread_mutex_lock(&record->lock);
        record->count++;
        pthread_mutex_unlock(&record->lock);
    }
    return NULL;
}

static void *rest(void *number) {
    pthread_barrier_wait(&never);
    return number;
}

int main(int argc, char **argv) {
    if (argc != 3) return fputs("usage: creates THREADS wait|work\n", stderr), 2;
    long share = atol(argv[1]) / QUARTERS;
    pthread_t *threads = malloc(share * QUARTERS * sizeof *threads);
    pthread_barrier_init(&never, NULL, share * QUARTERS + 1);
    double start = now(CLOCK_MONOTONIC);
    printf("ms a thread, in each quarter:");
    for (long quarter = 0; quarter < QUARTERS; quarter++) {
        double began = now(CLOCK_MONOTONIC);
        for (long i = quarter * share; i < (quarter + 1) * share; i++)
            if (pthread_create(&threads[i], NULL, strcmp(argv[2], "work") ? rest : work, (void *)i)) return 1;
        printf(" %.2f", (now(CLOCK_MONOTONIC) - began) * 1e3 / share);
    }
    printf("; %.2f s in all\n", now(CLOCK_MONOTONIC) - start);
}
