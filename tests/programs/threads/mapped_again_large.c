/* malloc deals no block of about the same size in a large range that has just been unmapped. */
#include "stories.h"

static void *idle(void *unused) { return unused; }

int main(int argc, char **argv) {
    begin(argc, argv);
    /* Once it has freed this, glibc takes all smaller blocks from its heap, and not from `mmap`. */
    char *volatile block = malloc(24 << 20);
    free(block);
    size_t sizes[] = {200 << 10, 1016 << 10, 9 << 20};
    for (int turn = 0; turn < 12; turn++) {
        size_t bytes = sizes[turn / 4];
        int access = PROT_READ | PROT_WRITE, flags = MAP_PRIVATE | MAP_ANONYMOUS;
        char *range = mmap(NULL, bytes, access, flags, -1, 0);
        pthread_t thread;
        if (turn % 2) pthread_create(&thread, NULL, idle, NULL), pthread_join(thread, NULL);
        munmap(range, bytes);
        block = malloc(bytes);
        block[bytes / 2] = 1;
        int is_there = mmap(range, bytes, access, flags | MAP_FIXED, -1, 0) == range;
        printf("%zu: %d %d\n", bytes, is_there, block[bytes / 2]);
        free(block);
        munmap(range, bytes);
    }
}
