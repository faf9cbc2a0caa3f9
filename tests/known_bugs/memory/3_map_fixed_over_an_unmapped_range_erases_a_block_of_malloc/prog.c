#include "common.h"

int main(int argc, char **argv) {
    size_t bytes = IS_CONTROL ? 100 << 10 : 1016 << 10;
    int access = PROT_READ | PROT_WRITE, flags = MAP_PRIVATE | MAP_ANONYMOUS;
    /* Once it has freed this, glibc takes all smaller blocks from its heap, and not from `mmap`. */
    char *volatile block = malloc(8 << 20);
    free(block);
    char *range = mmap(0, bytes, access, flags, -1, 0);
    munmap(range, bytes);
    block = memset(malloc(bytes), 1, bytes);
    NEED(mmap(range, bytes, access, flags | MAP_FIXED, -1, 0) == range);
    ANSWER(block[bytes / 2] == 1, "a block of ones holds %d", block[bytes / 2]);
}
