/* Blocks are freed and dealt again within one long section, and filled with the bytes that they had. */
#include "common.h"

enum { SLOTS = 200, STEPS = 2000, FILLING = 7 };

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static void *churn(void *unused) {
    char *volatile blocks[SLOTS] = {0};
    size_t sizes[SLOTS] = {0};
    unsigned seed = 1;
    pthread_mutex_lock(&mutex);
    for (int step = 0; step < STEPS; step++) {
        int slot = rand_r(&seed) % SLOTS;
        free(blocks[slot]);
        sizes[slot] = 16 + rand_r(&seed) % 4096;
        blocks[slot] = memset(malloc(sizes[slot]), FILLING, sizes[slot]);
    }
    pthread_mutex_unlock(&mutex);
    for (int slot = 0; slot < SLOTS; slot++)
        for (size_t at = 0; at < sizes[slot]; at++) CHECK(blocks[slot][at] == FILLING);
    return unused;
}

int main(void) { team(churn); }
