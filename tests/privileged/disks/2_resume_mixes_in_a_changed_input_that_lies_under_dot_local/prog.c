/* Reads its model for each of two halves. */
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static long number_in(const char *name) {
    long number = 0;
    FILE *file = fopen(name, "r");
    if (file && (fscanf(file, "%ld", &number) != 1 || fclose(file))) exit(3);
    return number;
}

int main(void) {
    long first = number_in(MODEL);
    fputs("at the gate\n", stderr);
    while (access("go", F_OK)) usleep(20000);
    long second = number_in(MODEL);
    printf("%s its halves have the models %ld and %ld\n", first == second ? "RIGHT" : "WRONG", first, second);
}
