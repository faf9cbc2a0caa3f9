/* A thread ends the log. Then main writes a table, and fills in its count. In the control main ends the log. */
#include "common.h"

static void *end_log(void *log) {
    NEED(!fclose(log));
    return NULL;
}

int main(int argc, char **argv) {
    FILE *log = fopen("/dev/stdout", "a");
    if (IS_CONTROL) end_log(log);
    else join(spawn(end_log, (long)log));
    FILE *table = fdopen(dup(1), "w");
    fputs("shots: ?\nshot 1\nshot 2\n", table);
    NEED(!fseek(table, 0, SEEK_SET));
    fputs("shots: 2\n", table);
    return fclose(table);
}
