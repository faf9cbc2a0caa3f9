// Each thread stores its number to one atomic byte. After a barrier all must load the same.
#include "staging.h"

enum { ROUNDS = 300, THREADS = 4 };
static unsigned char *winner, *seen[THREADS];
static pthread_barrier_t barrier;

static void *race(void *argument) {
    long me = (long)argument;
    for (int round = 0; round < ROUNDS; round++) {
        __atomic_store_n(winner, 1 + me + THREADS * (round % 50), __ATOMIC_RELAXED);
        pthread_barrier_wait(&barrier);
        seen[me][round] = __atomic_load_n(winner, __ATOMIC_RELAXED);
        pthread_barrier_wait(&barrier);
    }
    return NULL;
}

int main(void) {
    pthread_t threads[THREADS];
    int disagreements = 0;
    winner = apart(1);
    pthread_barrier_init(&barrier, NULL, THREADS);
    for (int i = 0; i < THREADS; i++) seen[i] = apart(ROUNDS);
    for (long i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, race, (void *)i);
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    for (int i = 1; i < THREADS; i++) disagreements += memcmp(seen[i], seen[0], ROUNDS) != 0;
    printf("%d threads disagree with the first\n", disagreements);
}
