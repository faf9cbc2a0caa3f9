/* Has no handler, and waits for a thread that sleeps. */
#include "common.h"

static void *work(void *unused) {
    cue("busy");
    for (;;) sleep(1);
}

int main(void) { join(spawn(work, 0)); }
