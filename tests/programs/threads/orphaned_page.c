/* A thread fills a block and ends. main never looks at the block, and waits for ever. */
#include "common.h"

enum { BYTES = 1 << 20 };

static void *fill(void *block) { return memset(block, 1, BYTES); }

int main(void) {
    finish(start(fill, malloc(BYTES)));
    fputs("ready\n", stderr);
    pause();
}
