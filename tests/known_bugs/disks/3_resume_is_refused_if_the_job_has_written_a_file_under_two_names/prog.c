/* Writes one file under one of its names, and later under the other. */
#include "gate.h"

static void put(const char *name, const char *text) {
    FILE *file = fopen(name, "w");
    if (fputs(text, file) < 0 || fclose(file)) exit(3);
}

int main(void) {
    put("first", "a text\n");
    gate("one");
    /* This only keeps a checkpoint from coming before the fault. */
    int ends[2];
    if (pipe(ends)) return 3;
    put("second", "a longer text\n");
    gate("two");
}
