/* Appends one result to a file. */
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    FILE *file = fopen(argv[1], "a");
    if (!file || fputs("shot 1\n", file) < 0 || fclose(file)) return 1;
    fprintf(stderr, "at one\n");
    while (access("one", F_OK)) usleep(20000);
    return 0;
}
