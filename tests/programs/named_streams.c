// A child opens the standard streams by their names, and the program does so through a link.
#include <stdio.h>
#include <stdlib.h>

int main(void) {
    puts("first"), fflush(stdout);
    if (system("echo second > /dev/stdout && echo remark > /dev/stderr && ln -sf /dev/stdout log")) return 1;
    FILE *log = fopen("log", "a");
    return !log || fputs("third\n", log) < 0 || fclose(log) || puts("fourth") < 0;
}
