/* Whoever takes a shot's locks has claimed that shot, and keeps them. The team claims some, and `main` then the rest. */
#include "common.h"

#include <pthread.h>

enum { SHOTS = 16, EARLY = 12 };

static omp_lock_t locks[SHOTS];
static pthread_mutex_t mutexes[SHOTS];
static long claims[SHOTS];

static void try_shot(int shot) {
    claims[shot] += omp_test_lock(&locks[shot]);
    claims[shot] += pthread_mutex_trylock(&mutexes[shot]) == 0;
}

int main(void) {
    for (int shot = 0; shot < SHOTS; shot++) omp_init_lock(&locks[shot]);
#pragma omp parallel for
    for (int shot = 0; shot < EARLY; shot++) try_shot(shot);
    for (int shot = 0; shot < SHOTS; shot++) try_shot(shot), CHECK(claims[shot] == 2);
}
