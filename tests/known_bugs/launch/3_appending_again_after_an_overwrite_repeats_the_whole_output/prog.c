/* Fills the header of its output in, and then appends a last line by a stream of its own. */
#include "common.h"

int main(int argc, char **argv) {
    dprintf(1, "records: ?\nfirst\n");
    if (argc > 2) await(argv[2]);
    NEED(pwrite(1, "1", 1, 9) == 1);
    fputs("end\n", fdopen(dup(1), IS_CONTROL ? "w" : "a"));
}
