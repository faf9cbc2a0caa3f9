// Threads store different values to one atomic word. Afterwards it must hold one of them.
// With "control", only one thread stores in each round.
#include <omp.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>

enum { ROUNDS = 20, THREADS = 4, PART = 70000 };
static int control, wrong, data[THREADS * PART];

// Finds any one place of a wanted item.
static void search(void) {
    long places[] = {255, 2 * 65536, 3 * 65536 + 256};
    for (int i = 0; i < (control ? 1 : 3); i++) data[places[i]] = 42;
    for (int round = 0; round < ROUNDS; round++) {
        long found = 0;
#pragma omp parallel for
        for (long i = 1; i < THREADS * PART; i++)
            if (data[i] == 42) {
#pragma omp atomic write
                found = i;
            }
        if (data[found] != 42 && !wrong++) fprintf(stderr, "found %ld\n", found);
    }
}

static void doubles(void) {
    static const double values[THREADS] = {0.1, 1.5, 2.25, 1e6};
    for (int round = 0; round < ROUNDS; round++) {
        double last = 0;
#pragma omp parallel num_threads(THREADS)
        if (!control || omp_get_thread_num() == 2) {
#pragma omp atomic write
            last = values[omp_get_thread_num()];
        }
        int is_one = 0;
        for (int i = 0; i < THREADS; i++) is_one |= last == values[i];
        if (!is_one && !wrong++) fprintf(stderr, "holds %.17g\n", last);
    }
}

static char records[1 << 17] __attribute__((aligned(4096)));
static _Atomic(char *) latest;
static pthread_barrier_t barrier;
static char *record_of(long thread) { return records + (thread % 2 ? 8 * thread : 256 * (thread + 1)); }

static void *announce(void *argument) {
    long me = (long)argument;
    for (int round = 0; round < ROUNDS; round++) {
        if (me == 0) atomic_store(&latest, records);
        pthread_barrier_wait(&barrier);
        if (!control || me == 2) atomic_store_explicit(&latest, record_of(me), memory_order_release);
        pthread_barrier_wait(&barrier);
        if (me != 0) continue;
        int is_one = 0;
        for (long i = 0; i < THREADS; i++) is_one |= atomic_load(&latest) == record_of(i);
        if (!is_one && !wrong++) fprintf(stderr, "points to offset %td\n", atomic_load(&latest) - records);
    }
    return 0;
}

int main(int count, char **arguments) {
    control = count > 2;
    if (!strcmp(arguments[1], "search")) search();
    else if (!strcmp(arguments[1], "double")) doubles();
    else {
        pthread_t threads[THREADS];
        pthread_barrier_init(&barrier, 0, THREADS);
        for (long i = 0; i < THREADS; i++) pthread_create(&threads[i], 0, announce, (void *)i);
        for (long i = 0; i < THREADS; i++) pthread_join(threads[i], 0);
    }
    printf("%d rounds ended with a value that nobody stored\n", wrong);
}
