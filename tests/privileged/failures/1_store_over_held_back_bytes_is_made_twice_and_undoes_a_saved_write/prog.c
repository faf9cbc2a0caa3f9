/* A thread sets a slot up in a section and asks another to fill it. It then takes what was filled in, and unlocks. In the control it unlocks before it asks. */
#include "common.h"
#include <stdatomic.h>
enum { EMPTY = 1, FULL, TAKEN };
MUTEX(table);
static sem_t asked;
static atomic_int *slot;
static void *fill(void *unused) {
    sem_wait(&asked);
    atomic_store_explicit(slot, FULL, memory_order_release);
    return unused;
}
static void *ask_and_take(void *unused) {
    LOCK(&table);
    atomic_init(slot, EMPTY);
    if (control) UNLOCK(&table);
    sem_post(&asked);
    while (atomic_load_explicit(slot, memory_order_acquire) != FULL) {}
    atomic_store_explicit(slot, TAKEN, memory_order_release);
    if (!control) UNLOCK(&table);
    return unused;
}
int main(int argc, char **argv) {
    control = IS_CONTROL;
    sem_init(&asked, 0, 0);
    int rounds = 0;
    for (double end = now() + 20; now() < end; rounds++) {
        slot = apart(sizeof *slot);
        pthread_t filler = spawn(fill, 0), taker = spawn(ask_and_take, 0);
        join(filler), join(taker);
        if (*slot != TAKEN) return ANSWER(0, "in round %d the slot was taken, and is %s again", rounds, *slot == FULL ? "full" : "empty"), 0;
    }
    ANSWER(1, "%d rounds", rounds);
}
