/* Two threads each make a store, and two others load both words, in opposite orders. They must agree on which came first.
   An argument has the words changed by a `store`, an `add` or a `swap`, and puts each reader beside its writer if threads are dealt in pairs. */
#include "../common.h"
#include <stdatomic.h>

enum { ROUNDS = 200 };

static struct { atomic_long value; char apart[1 << 20]; } words[2];
static pthread_barrier_t barrier;
static int saw_own_first[2];

static const char *manner;

static void change(atomic_long *word, long round) {
    long last = round - 1;
    if (!manner || !strcmp(manner, "store")) *word = round;
    else if (!strcmp(manner, "add")) ++*word;
    else CHECK(atomic_compare_exchange_strong(word, &last, round));
}

static void *store_or_compare(void *argument) {
    long me = (long)argument, own = me % 2;
    for (long round = 1; round <= ROUNDS; round++) {
        if (me >= 2) (void)atomic_load(&words[!own].value);
        pthread_barrier_wait(&barrier);
        if (me < 2) change(&words[own].value, round);
        else {
            while (words[own].value != round) continue;
            saw_own_first[own] = words[!own].value != round;
        }
        pthread_barrier_wait(&barrier);
        CHECK(me > 0 || !saw_own_first[0] || !saw_own_first[1]);
    }
    return NULL;
}

int main(int count, char **arguments) {
    manner = arguments[1];
    pthread_t threads[4];
    pthread_barrier_init(&barrier, NULL, 4);
    for (long i = 0; i < 4; i++) threads[i] = start(store_or_compare, (void *)(manner ? i / 2 + i % 2 * 2 : i));
    for (int i = 0; i < 4; i++) finish(threads[i]);
}
