/* Unmaps some ranges, allocates blocks, and maps the ranges again. libc is told to take no block from `mmap`, so natively that is safe. */
#include "common.h"
#include <malloc.h>

enum { BYTES = 16 << 20, MOST = 24 };

int main(int argc, char **argv) {
    mallopt(M_MMAP_MAX, 0);
    int count = IS_CONTROL ? 1 : MOST, erased = 0;
    static char *ranges[MOST], *blocks[MOST];
    for (int i = 0; i < count; i++) ranges[i] = mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (int i = 0; i < count; i++) NEED(!munmap(ranges[i], BYTES));
    for (int i = 0; i < count; i++) (blocks[i] = malloc(BYTES + 8192))[BYTES / 2] = 1;
    for (int i = 0; i < count; i++) {
        NEED(mmap(ranges[i], BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == ranges[i]);
    }
    for (int i = 0; i < count; i++) erased += !blocks[i][BYTES / 2];
    ANSWER(!erased, "%d of %d blocks are erased", erased, count);
}
