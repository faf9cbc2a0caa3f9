/* Adds corrections to a model, if there are any. */
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static long number_in(const char *name) {
    long number = 0;
    FILE *file = fopen(name, "r");
    if (file && (fscanf(file, "%ld", &number) != 1 || fclose(file))) exit(3);
    return number;
}

int main(void) { printf("%ld\n", number_in("model") + number_in("corrections")); }
