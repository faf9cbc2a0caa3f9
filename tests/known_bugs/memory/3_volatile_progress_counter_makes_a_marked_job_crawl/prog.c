// Each thread notes its progress on a page of its own, which no other reads.
#include "common.h"

enum { THREADS = 3, STEPS = 1000000 };

static void *count(void *page) {
    volatile long *done = page;
    for (long step = 1; step <= STEPS; step++) *done = step;
    return (void *)*done;
}

int main(void) {
    pthread_t threads[THREADS];
    long sum = 0;
    for (int index = 0; index < THREADS; index++) threads[index] = spawn(count, (long)apart(sizeof(long)));
    for (int index = 0; index < THREADS; index++) sum += join(threads[index]);
    ANSWER(sum == THREADS * STEPS, "%ld steps", sum);
}
