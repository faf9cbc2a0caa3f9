/* libc is told to take no block from `mmap`, so natively this is safe. */
#include "common.h"
#include <malloc.h>

enum { BYTES = 300 << 20, USE = PROT_READ | PROT_WRITE, KIND = MAP_PRIVATE | MAP_ANONYMOUS, STEP = 16 << 20 };

int main(int argc, char **argv) {
    mallopt(M_MMAP_MAX, 0);
    char *block = malloc(BYTES), *range = mmap(0, BYTES, USE, KIND, -1, 0);
    free(block);
    NEED(!munmap(range, BYTES));
    block = malloc(3L * BYTES);
    for (long at = 0; at < 3L * BYTES; at += STEP) block[at] = 1;
    NEED(mmap(range, BYTES, USE, KIND | (IS_CONTROL ? 0 : MAP_FIXED), -1, 0) != MAP_FAILED);
    int erased = 0;
    for (long at = 0; at < 3L * BYTES; at += STEP) erased += !block[at];
    ANSWER(!erased, "%d stores to the block are erased", erased);
}
