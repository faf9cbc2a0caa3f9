// Three threads each store once to each of 80 variables, whose pages a fourth has just written. Prints those that are left torn.
#include <pthread.h>
#include <stdio.h>

#define TEN(F, n) F(n##0) F(n##1) F(n##2) F(n##3) F(n##4) F(n##5) F(n##6) F(n##7) F(n##8) F(n##9)
#define ALL(F) TEN(F, 1) TEN(F, 2) TEN(F, 3) TEN(F, 4) TEN(F, 5) TEN(F, 6) TEN(F, 7) TEN(F, 8)
#define DEFINE(n) _Alignas(4096) long v##n[512];
#define LIST(n) v##n,
ALL(DEFINE)
static long *const variables[] = {ALL(LIST)};

enum { FIRST = 10, COUNT = sizeof variables / sizeof *variables, THREADS = 4 };
static pthread_barrier_t barrier;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int is_locked;

// Any two differ in the lowest byte, and each has a byte that the others lack.
static long value_of(long thread) { return thread | 0x55L << 8 * thread; }

static void *work(void *number) {
    long me = (long)number;
    for (int i = 0; i < COUNT; i++) {
        if (me == 0) variables[i][64] = 1;
        pthread_barrier_wait(&barrier);
        if (me == 0) continue;
        if (is_locked) pthread_mutex_lock(&mutex);
        variables[i][0] = value_of(me);
        if (is_locked) pthread_mutex_unlock(&mutex);
    }
    return NULL;
}

int main(int words, char **word) {
    pthread_t threads[THREADS];
    is_locked = words > 1;
    pthread_barrier_init(&barrier, NULL, THREADS);
    for (long i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, work, (void *)i);
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    for (int i = 0; i < COUNT; i++) {
        int is_whole = 0;
        for (long thread = 1; thread < THREADS; thread++) is_whole |= variables[i][0] == value_of(thread);
        if (!is_whole) printf("torn v%d %#lx\n", FIRST + i, variables[i][0]);
    }
    puts("done");
}
