#include "common.h"

/* C11 message passing: fill, store the flag with release; load it once with acquire, and read if it is set. */
enum { ROUNDS = 40, WORDS = 8192 };
static long *data, *flags[ROUNDS];
static pthread_barrier_t barrier;
static void *writer(void *_) {
    for (long round = 0; round < ROUNDS; round++) {
        pthread_barrier_wait(&barrier);
        for (int i = 0; i < WORDS; i++) data[i] = round + 1;
        if (control) __atomic_store_n(flags[round], 1, __ATOMIC_SEQ_CST);
        else __atomic_store_n(flags[round], 1, __ATOMIC_RELEASE);
        compute(20);
        pthread_barrier_wait(&barrier);
        for (long later = round + 1; later < ROUNDS; later++) flags[later][1]++;    /* Its own counters, beside the flags. */
    }
    return 0;
}
int main(int argc, char **argv) {
    control = IS_CONTROL;
    data = apart(8 * WORDS);
    for (int i = 0; i < ROUNDS; i++) flags[i] = apart(16);
    pthread_barrier_init(&barrier, 0, 2);
    pthread_t t = spawn(writer, 0);
    int stale = 0;
    for (long round = 0; round < ROUNDS; round++) {
        pthread_barrier_wait(&barrier);
        compute(round % 4 * 3);
        int old = 0, is_set = __atomic_load_n(flags[round], __ATOMIC_ACQUIRE);
        for (int i = 0; i < WORDS && is_set; i++) old |= data[i] != round + 1;
        stale += old;
        pthread_barrier_wait(&barrier);
    }
    join(t);
    ANSWER(!stale, "in %d of %d rounds the flag was seen with old data", stale, ROUNDS);
}
