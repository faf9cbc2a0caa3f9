/* Appends to one name, and then rewrites another. */
#include "gate.h"

static void put(const char *name, const char *mode, const char *text) {
    FILE *file = fopen(name, mode);
    if (!file || fputs(text, file) < 0 || fclose(file)) exit(3);
}

int main(void) {
    put("log", "a", "more\n");
    put("latest", "w", "new\n");
    gate("one");
}
