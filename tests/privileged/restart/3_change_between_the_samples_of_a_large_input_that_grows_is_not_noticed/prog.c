/* Follows a large file. */
#include "common.h"

int main(int argc, char **argv) {
    char first, again;
    NEED(pread(open("traces", O_RDONLY), &first, 1, 10000) == 1);
    fputs("at more\n", stderr);
    await("more");
    NEED(pread(open("traces", O_RDONLY), &again, 1, 10000) == 1);
    fputs("at end\n", stderr);
    await("end");
    ANSWER(!first, "the job had read 0, and ended with %d", first);
}
