/* A thread unmaps some ranges. main allocates blocks, and maps the ranges again. libc is told to take no block from `mmap`, so natively that is safe. */
#include "common.h"
#include <malloc.h>

enum { BYTES = 16 << 20, COUNT = 24 };

static char *ranges[COUNT], *blocks[COUNT];

static void *unmap(void *unused) {
    for (int i = 0; i < COUNT; i++) NEED(!munmap(ranges[i], BYTES));
    return unused;
}

int main(int argc, char **argv) {
    mallopt(M_MMAP_MAX, 0);
    int fixed = IS_CONTROL ? 0 : MAP_FIXED, erased = 0;
    for (int i = 0; i < COUNT; i++) ranges[i] = mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    join(spawn(unmap, 0));
    for (int i = 0; i < COUNT; i++) (blocks[i] = malloc(BYTES + 8192))[BYTES / 2] = 1;
    for (int i = 0; i < COUNT; i++) {
        NEED(mmap(ranges[i], BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | fixed, -1, 0) != MAP_FAILED);
    }
    for (int i = 0; i < COUNT; i++) erased += !blocks[i][BYTES / 2];
    ANSWER(!erased, "%d of %d blocks are erased", erased, COUNT);
}
