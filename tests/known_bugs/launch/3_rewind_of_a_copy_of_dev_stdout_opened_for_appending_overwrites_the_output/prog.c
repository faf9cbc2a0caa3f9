#include "common.h"

int main(int argc, char **argv) {
    puts("the first line of results");
    fflush(stdout);
    FILE *log = fdopen(dup(open("/dev/stdout", O_WRONLY | O_APPEND)), "w");
    NEED(log);
    if (!IS_CONTROL) rewind(log);
    fputs("a note\n", log);
    return fclose(log);
}
