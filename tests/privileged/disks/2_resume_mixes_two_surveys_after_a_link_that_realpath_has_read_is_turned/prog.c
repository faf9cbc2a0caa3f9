/* Resolves `current/model` and reads it, before a long computation and after it. */
#include "gate.h"

static int model(void) {
    int value;
    FILE *file = fopen(realpath("current/model", NULL), "r");
    if (!file || fscanf(file, "%d", &value) != 1 || fclose(file)) exit(3);
    return value;
}

int main(void) {
    int first = model();
    fputs("at work\n", stderr);
    while (access(".nv/go", F_OK)) usleep(20000);
    printf("%d %d\n", first, model());
}
