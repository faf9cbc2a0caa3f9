/* Prints without end, and at SIGTERM saves its work and leaves at once. */
#include "common.h"

static void save(int signal) { cue("saved"), _exit(42); }

int main(void) {
    signal(SIGTERM, save);
    cue("busy");
    for (;;) puts("a line of output");
}
