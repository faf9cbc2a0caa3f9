/* Becomes user 1000, unless it has an argument, and writes a file. */
#include <stdio.h>
#include <unistd.h>

int main(int count, char **words) {
    if (count == 1 && setuid(1000)) return 3;
    FILE *file = fopen("result", "w");
    if (!file || fputs("new\n", file) < 0 || fclose(file)) return 4;
    puts("done");
}
