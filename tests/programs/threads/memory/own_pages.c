/* Threads free small blocks that `main` has given them, and then allocate so many of their own, of many sizes.
   It prints how many of those lie on a page with another thread's. Natively that is up to the allocator. */
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { THREADS = 4, GIFTS = 64, MOST = 600, PAGE = 4096 };
static struct { _Alignas(PAGE) void *gifts[GIFTS]; char *own[MOST]; } all[THREADS];
static int blocks;

static size_t size_of(int block) { return 8 + block % 60 * (block % 60) * 4; }

static void *work(void *number) {
    long me = (long)number;
    for (int i = 0; i < GIFTS; i++) free(all[me].gifts[i]);
    for (int i = 0; i < blocks; i++) memset(all[me].own[i] = malloc(size_of(i)), me + 1, size_of(i));
    return NULL;
}

static int shares_page(int thread, int block) {
    uintptr_t start = (uintptr_t)all[thread].own[block], end = start + size_of(block) - 1;
    for (int other = 0; other < THREADS; other++)
        for (int i = 0; other != thread && i < blocks; i++) {
            uintptr_t first = (uintptr_t)all[other].own[i], last = first + size_of(i) - 1;
            if (first / PAGE <= end / PAGE && start / PAGE <= last / PAGE) return 1;
        }
    return 0;
}

int main(int count, char **arguments) {
    pthread_t threads[THREADS];
    int sharing = 0;
    blocks = atoi(arguments[1]);
    for (int i = 0; i < GIFTS; i++)
        for (int t = 0; t < THREADS; t++) all[t].gifts[i] = malloc(size_of(i));
    for (long t = 0; t < THREADS; t++) pthread_create(&threads[t], NULL, work, (void *)t);
    for (int t = 0; t < THREADS; t++) pthread_join(threads[t], NULL);
    for (int t = 0; t < THREADS; t++)
        for (int i = 0; i < blocks; i++) {
            if (all[t].own[i][0] != t + 1 || all[t].own[i][size_of(i) - 1] != t + 1) return 1;
            sharing += shares_page(t, i);
        }
    printf("%d\n", sharing);
}
