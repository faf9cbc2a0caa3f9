/* Extends a large array a little at a time, by realloc and by mremap, and says whether it has been moved at nearly every step. */
#define _GNU_SOURCE
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>

enum { STEP = 8192, STEPS = 20, FEW = 3 };
static char *array;
static size_t first;

static void *add_up(void *sum) {
    for (int step = 0; step <= STEPS; step++) *(long *)sum += array[first + step * STEP - 1];
    return NULL;
}

static void grow(int is_mapping) {
    int moves = 0, stale = 0;
    array[first - 1] = 100;
    for (int step = 1; step <= STEPS; step++) {
        size_t size = first + step * STEP;
        uintptr_t before = (uintptr_t)array;
        array = is_mapping ? mremap(array, size - STEP, size, MREMAP_MAYMOVE) : realloc(array, size);
        if (!array || array == MAP_FAILED) abort();
        moves += (uintptr_t)array != before;
        stale += is_mapping && array[size - 1];
        array[size - 1] = step;
    }
    long sum = 0;
    pthread_t thread;
    pthread_create(&thread, NULL, add_up, &sum);
    pthread_join(thread, NULL);
    printf("%ld, %d stale, %s moves\n", sum, stale, moves <= FEW ? "few" : "many");
}

int main(void) {
    array = malloc(first = 257 << 20);
    grow(0);
    free(array);
    /* Together these take more than the job may have, unless each is freed. */
    for (int round = 0; round < 12; round++) {
        array = mmap(NULL, first = 64 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        grow(1);
        if (mremap(array, first + STEPS * STEP, first, 0) != array) abort();
        grow(1);
        munmap(array, first + STEPS * STEP);
    }
}
