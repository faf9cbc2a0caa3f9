// Two threads, each under a mutex of its own, make relaxed stores that a fence follows. Neither may wait for the other's unlock.
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>

static pthread_mutex_t own[2];
static pthread_barrier_t barrier;
static atomic_int flags[2], word;
static int saw[2], misses, tears;

__attribute__((noinline)) static void store_and_fence(atomic_int *place, int value) {
    atomic_store_explicit(place, value, memory_order_relaxed);
    atomic_thread_fence(memory_order_seq_cst);
}

static void *play(void *number) {
    long me = (long)number;
    for (int round = 1; round <= 50; round++) {
        pthread_barrier_wait(&barrier);
        pthread_mutex_lock(&own[me]);
        store_and_fence(&word, me ? 0xFF00 : 0x00FF);
        store_and_fence(&flags[me], round);
        int other = atomic_load_explicit(&flags[!me], memory_order_relaxed);
        pthread_mutex_unlock(&own[me]);
        saw[me] = other;
        pthread_barrier_wait(&barrier);
        if (me == 0) misses += saw[0] != round && saw[1] != round, tears += atomic_exchange(&word, 0) == 0xFFFF;
    }
    return NULL;
}

int main(void) {
    pthread_t threads[2];
    pthread_barrier_init(&barrier, NULL, 2);
    for (long index = 0; index < 2; index++) pthread_create(&threads[index], NULL, play, (void *)index);
    for (int index = 0; index < 2; index++) pthread_join(threads[index], NULL);
    printf("%d misses, %d tears\n", misses, tears);
}
