/* Reads a number from a file, and writes the next. */
#include <stdio.h>
#include <unistd.h>

static void gate(const char *name) {
    fprintf(stderr, "at %s\n", name);
    while (access(name, F_OK)) usleep(20000);
}

int main(void) {
    int value;
    gate("one");
    FILE *file = fopen("work/f", "r");
    if (!file || fscanf(file, "%d", &value) != 1 || fclose(file) || !(file = fopen("work/f", "w"))) return 1;
    fprintf(file, "%d\n", value + 1);
    fclose(file);
    gate("two");
}
