/* main opens the log, and a thread rewinds it and adds a line. In the control main does. */
#include "common.h"

static void *add_line(void *log) {
    rewind(log);
    NEED(fputs("log\n", log) >= 0 && !fflush(log));
    return NULL;
}

int main(int argc, char **argv) {
    puts("results");
    fflush(stdout);
    FILE *log = fopen("/dev/stdout", "a");
    if (IS_CONTROL) add_line(log);
    else join(spawn(add_line, (long)log));
}
