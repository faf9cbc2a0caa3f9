/* Prints without end, and at SIGHUP saves its work and leaves at once. */
#include "common.h"

static void save(int signal) { cue("saved"), _exit(42); }

int main(void) {
    signal(SIGHUP, save);
    cue("busy");
    for (;;) puts("a line of output");
}
