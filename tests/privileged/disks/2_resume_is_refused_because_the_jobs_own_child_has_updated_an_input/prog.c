/* Makes a folder, and then has a script update its model in each of two passes. It may read the model once more. */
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
    long sum = 0;
    if (system("mkdir -p images")) return 3;
    for (int pass = 0; pass < 2; pass++) {
        sum += number_in(argv[1]);
        if (system("./update")) return 3;
    }
    if (argv[2][0] == 'r') number_in(argv[1]);
    fputs("at the gate\n", stderr);
    while (access("go", F_OK)) usleep(20000);
    printf("%s the sum is %ld\n", sum == 3 ? "RIGHT" : "WRONG", sum);
}
