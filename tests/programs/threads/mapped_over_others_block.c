/* One thread unmaps ranges, blocks of their size are allocated, and another thread maps over the first range that is in one, if any is.
 *
 * kept: the first thread allocates. Otherwise main does. vast: the range is too large for any class. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

enum { ACCESS = PROT_READ | PROT_WRITE, FLAGS = MAP_PRIVATE | MAP_ANONYMOUS, COUNT = 4 };

static size_t bytes;
static char *ranges[COUNT], *blocks[COUNT];
static pthread_barrier_t meeting;

static void allocate(void) {
    for (int i = 0; i < COUNT; i++) blocks[i] = malloc(bytes + (128 << 10));
}

static void *unmap(void *allocates) {
    for (int i = 0; i < COUNT; i++) munmap(ranges[i], bytes);
    if (allocates) {
        allocate();
        /* It lives on, and so gives nothing back. */
        for (;;) pthread_barrier_wait(&meeting);
    }
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t thread;
    int is_kept = !strcmp(argv[1], "kept");
    bytes = (is_kept ? 48 : strcmp(argv[1], "vast") ? 16 : 300) << 20;
    pthread_barrier_init(&meeting, NULL, 2);
    for (int i = 0; i < COUNT; i++) ranges[i] = mmap(NULL, bytes, ACCESS, FLAGS, -1, 0);
    pthread_create(&thread, NULL, unmap, is_kept ? &thread : NULL);
    if (is_kept) {
        pthread_barrier_wait(&meeting);
    } else {
        pthread_join(thread, NULL);
        allocate();
    }
    for (int i = 0; i < COUNT * COUNT; i++) {
        char *range = ranges[i / COUNT], *block = blocks[i % COUNT];
        if (block < range && range < block + bytes) {
            memset(block, 1, 8192);
            mmap(range, 4096, ACCESS, FLAGS | MAP_FIXED, -1, 0);
            return puts("a block is erased"), 0;
        }
    }
    puts("no range was dealt again");
}
