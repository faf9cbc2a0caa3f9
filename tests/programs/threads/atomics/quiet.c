/* Atomic operations that change no shared word, and so need no message: loads, tries of a lock that is taken, and changes of private words. */
#include "../common.h"
#include <stdatomic.h>

enum { MANY = 1000000, SOME = 1000 };

static atomic_long taken = 1, count;
static __thread atomic_long own;

static void *try_often(void *unused) {
    for (int turn = 0; turn < MANY; turn++) {
        CHECK(atomic_load(&taken) && !atomic_compare_exchange_strong(&taken, &(long){0}, 2));
        own++;
    }
    for (int turn = 0; turn < SOME; turn++) CHECK(atomic_exchange(&taken, 1));
    return (void *)(long)own;
}

int main(void) {
    for (int turn = 0; turn < MANY; turn++) count++;
    long threads_count = (long)finish(start(try_often, NULL));
    printf("%ld %ld\n", (long)count, threads_count);
}
