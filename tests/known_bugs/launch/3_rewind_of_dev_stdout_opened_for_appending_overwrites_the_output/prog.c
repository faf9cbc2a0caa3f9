#include "common.h"

int main(int argc, char **argv) {
    puts("the first line of results");
    fflush(stdout);
    FILE *log = fopen("/dev/stdout", "a");
    NEED(log);
    if (!IS_CONTROL) rewind(log);
    fputs("a note\n", log);
    return fclose(log);
}
