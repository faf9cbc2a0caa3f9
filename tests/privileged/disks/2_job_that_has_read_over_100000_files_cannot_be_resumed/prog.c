/* Sums so many files. */
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static long number_in(const char *name) {
    long number = 0;
    FILE *file = fopen(name, "r");
    if (file && (fscanf(file, "%ld", &number) != 1 || fclose(file))) exit(3);
    return number;
}

int main(int argc, char **argv) {
    long count = atol(argv[1]), sum = 0;
    for (long i = 0; i < count; i++) {
        char name[40];
        snprintf(name, sizeof name, "traces/%ld", i);
        sum += number_in(name);
    }
    fputs("at the gate\n", stderr);
    while (access("go", F_OK)) usleep(20000);
    printf("%s the sum is %ld\n", sum == count ? "RIGHT" : "WRONG", sum);
}
