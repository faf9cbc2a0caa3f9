// No data race: threads take turns at the same bytes, by each way in which a program can order them.
#include <omp.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { THREADS = 4, WORDS = 1500 };
static long words[WORDS], sum;
static volatile char neighbours[THREADS];
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER, outer[THREADS];
static pthread_rwlock_t rwlock = PTHREAD_RWLOCK_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static pthread_barrier_t barrier;
static sem_t turns[THREADS + 1];
static int pipes[THREADS + 1][2];
static long turn;
static atomic_long atomic_turn;

static void add(void) {
    for (int word = 0; word < WORDS; word++) words[word]++;
}

static void by_nested_mutexes(long me) {
    pthread_mutex_lock(&outer[me]);
    pthread_mutex_lock(&mutex);
    add();
    pthread_mutex_unlock(&mutex);
    neighbours[me]++;
    pthread_mutex_unlock(&outer[me]);
}

static void by_rwlock(long me) {
    pthread_rwlock_wrlock(&rwlock);
    add();
    pthread_rwlock_unlock(&rwlock);
    neighbours[me]++;
}

static void by_barrier(long me) {
    for (long next = 0; next < THREADS; next++) {
        if (next == me) add();
        pthread_barrier_wait(&barrier);
    }
}

static void by_condition(long me) {
    pthread_mutex_lock(&mutex);
    while (turn != me) pthread_cond_wait(&changed, &mutex);
    pthread_mutex_unlock(&mutex);
    add();
    pthread_mutex_lock(&mutex);
    turn++;
    pthread_cond_broadcast(&changed);
    pthread_mutex_unlock(&mutex);
}

static void by_semaphore(long me) {
    if (me > 0) sem_wait(&turns[me]);
    add();
    sem_post(&turns[me + 1]);
}

static void by_atomic(long me) {
    while (atomic_load_explicit(&atomic_turn, memory_order_acquire) != me) usleep(100);
    add();
    atomic_store_explicit(&atomic_turn, me + 1, memory_order_release);
}

static void by_pipe(long me) {
    char token = 0;
    if (me > 0 && read(pipes[me][0], &token, 1) != 1) abort();
    add();
    if (write(pipes[me + 1][1], &token, 1) != 1) abort();
}

static void by_free_and_malloc(long me) {
    for (int round = 0; round < 12; round++) {
        size_t size = 64 << 7 * (round % 3);
        char *volatile block = malloc(size);
        memset(block, 16 * me + round, size);
        free(block);
    }
}

static void on_neighbours_stack(long me) {
    static long *locals[THREADS];
    long local = 1;
    locals[me] = &local;
    pthread_barrier_wait(&barrier);
    ++*locals[(me + 1) % THREADS];
    pthread_barrier_wait(&barrier);
    if (local != 2) abort();
    locals[me] = NULL;
}

static void *run(void *argument) {
    void (*const ways[])(long) = {by_nested_mutexes, by_rwlock, by_barrier, by_condition,
                                  by_semaphore,      by_atomic, by_pipe,    by_free_and_malloc,
                                  on_neighbours_stack};
    for (size_t way = 0; way < sizeof ways / sizeof *ways; way++) {
        ways[way]((long)argument);
        pthread_barrier_wait(&barrier);
    }
    if ((long)argument == 1) add();
    return NULL;
}

static void by_openmp(void) {
#pragma omp parallel num_threads(THREADS)
    {
#pragma omp critical
        add();
#pragma omp barrier
#pragma omp for ordered schedule(dynamic)
        for (int index = 0; index < THREADS; index++) {
#pragma omp ordered
            add();
        }
#pragma omp for reduction(+ : words, sum)
        for (int word = 0; word < WORDS; word++) words[word]++, sum++;
#pragma omp atomic
        sum++;
#pragma omp single
        {
            for (int task = 0; task < THREADS; task++) {
#pragma omp task depend(inout : words)
                add();
            }
#pragma omp taskwait
            add();
        }
    }
}

int main(void) {
    pthread_t threads[THREADS];
    pthread_barrier_init(&barrier, NULL, THREADS);
    for (int index = 0; index <= THREADS; index++)
        if (sem_init(&turns[index], 0, 0) || pipe(pipes[index])) abort();
    add();
    for (long index = 0; index < THREADS; index++) pthread_create(&threads[index], NULL, run, (void *)index);
    for (int index = 0; index < THREADS; index++) pthread_join(threads[index], NULL);
    add();
    by_openmp();
    printf("%ld %ld %ld\n", words[0], words[WORDS - 1], sum);
}
