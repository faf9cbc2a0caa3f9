#include "common.h"

static char look(off_t offset, const char *then) {
    char byte;
    int traces = open("traces", O_RDONLY);
    NEED(pread(traces, &byte, 1, offset) == 1);
    close(traces);
    fprintf(stderr, "at %s\n", then);
    await(then);
    return byte;
}

int main(void) {
    look(0, "first");
    char byte = look(20010000, "second");
    look(0, "end");
    ANSWER(!byte, "the job had read 0, and ended with %d", byte);
}
