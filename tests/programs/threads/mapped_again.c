/* A range that has been unmapped can be mapped again with MAP_FIXED, and malloc has dealt no small block there meanwhile. */
#include "stories.h"

enum { PAGE = 4096, BLOCKS = 32 };

static char *map(void *place, size_t bytes) {
    return mmap(place, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | (place ? MAP_FIXED : 0), -1, 0);
}

static void *sum(void *range) {
    long sum = 0;
    for (int i = 0; i < PAGE; i++) sum += ((volatile char *)range)[i];
    return (void *)sum;
}

static long sum_elsewhere(char *range) {
    pthread_t thread;
    void *result;
    pthread_create(&thread, NULL, sum, range);
    pthread_join(thread, &result);
    return (long)result;
}

static void map_again(size_t bytes, int is_shown) {
    char *blocks[BLOCKS], *range = memset(map(NULL, bytes), 7, bytes);
    if (is_shown) printf("before: %ld\n", sum_elsewhere(range));
    munmap(range, bytes);
    size_t size = bytes < 100000 ? bytes + PAGE : 100000;
    for (int i = 0; i < BLOCKS; i++) blocks[i] = memset(malloc(size + i % 8 * 1000), 42, size);
    int is_there = map(range + bytes - PAGE, PAGE) == range + bytes - PAGE && map(range, bytes) == range;
    long fresh = (long)sum(range);
    memset(range, 1, bytes);
    int spoilt = 0;
    for (int i = 0; i < BLOCKS; i++) spoilt += memchr(blocks[i], 1, size) != NULL, free(blocks[i]);
    printf("%zu: %d %ld %d %ld\n", bytes, is_there, fresh, spoilt, sum_elsewhere(range));
    munmap(range, bytes);
}

int main(int argc, char **argv) {
    begin(argc, argv);
    size_t sizes[] = {PAGE, 8 * PAGE, 24 * PAGE, 30 * PAGE, 1 << 20, 12 << 20};
    sum_elsewhere(calloc(1, PAGE));
    for (int i = 0; i < 12; i++) map_again(sizes[i / 2], i % 2);
}
