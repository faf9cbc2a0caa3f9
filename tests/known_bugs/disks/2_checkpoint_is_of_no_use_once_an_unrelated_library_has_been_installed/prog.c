/* Makes a thread for each of two shots, and waits for a cue in between. */
#include "common.h"

static void *shoot(void *number) { return number; }

int main(void) {
    long total = join(spawn(shoot, 1));
    fputs("at one\n", stderr);
    await("go");
    total += join(spawn(shoot, 2));
    ANSWER(total == 3, "the total is %ld", total);
}
