/* For programs whose round trips are counted, by tests/src/trips.rs. Each construct is a function that is given the number of its round. */
#pragma once
#include "../common.h"

enum { WARMING_REGIONS = 4, WARMING_ROUNDS = 2, ROUNDS = 6 };

unsigned lockclock_hops(void) __attribute__((weak));

static inline void use(const void *pointer) { __asm__ volatile("" ::"r"(pointer) : "memory"); }

/* Prints the construct's name, and the hops of each round after the first two. */
static inline void count_hops(const char *name, void (*construct)(int round)) {
    unsigned hops[WARMING_ROUNDS + ROUNDS];
    for (int region = 0; region < WARMING_REGIONS; region++) {
#pragma omp parallel
        use(NULL);
    }
    for (int round = 0; round < WARMING_ROUNDS + ROUNDS; round++) {
        lockclock_hops();
        construct(round);
        hops[round] = lockclock_hops();
    }
    printf("%s", name);
    for (int round = WARMING_ROUNDS; round < WARMING_ROUNDS + ROUNDS; round++) printf(" %u", hops[round]);
    printf("\n");
}

/* In `main(int count, char **words)`: counts the construct, if an argument names it. */
#define OFFER(construct) \
    for (int word = 1; word < count; word++) \
        if (!strcmp(words[word], #construct)) count_hops(#construct, construct)
