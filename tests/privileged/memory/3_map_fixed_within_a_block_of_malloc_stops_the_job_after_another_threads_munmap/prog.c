/* A thread uses a mapping for a while, but not in the control. Later `main` clears half of a block of its own by mapping over it. */
#include "common.h"

enum { BYTES = 1 << 20, USE = PROT_READ | PROT_WRITE, KIND = MAP_PRIVATE | MAP_ANONYMOUS };

static void *work(void *unused) {
    if (!control) NEED(!munmap(mmap(0, BYTES, USE, KIND, -1, 0), BYTES));
    return NULL;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    join(spawn(work, 0));
    int right = 1;
    for (int round = 0; round < 4; round++) {
        char *block = aligned_alloc(4096, BYTES + 4096);
        memset(block, 1, BYTES);
        NEED(mmap(block + BYTES / 2, BYTES / 2, USE, KIND | MAP_FIXED, -1, 0) != MAP_FAILED);
        right &= block[0] && !block[BYTES - 1];
    }
    ANSWER(right, "half of each block is cleared");
}
