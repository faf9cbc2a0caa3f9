/* A thread drops what `main` has buffered. */
#include "common.h"
#include <stdio_ext.h>

static FILE *result;

static void *drop(void *unused) { __fpurge(result); return 0; }

int main(int argc, char **argv) {
    fputs("draft", result = fopen("result", "w"));
    IS_CONTROL ? (long)drop(0) : join(spawn(drop, 0));
    fclose(result);
    struct stat file;
    NEED(!stat("result", &file));
    ANSWER(!file.st_size, "the file has %ld bytes that were dropped", file.st_size);
}
