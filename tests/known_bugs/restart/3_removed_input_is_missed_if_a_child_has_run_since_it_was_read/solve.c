#include <stdlib.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    int hertz = 8;
    FILE *file = fopen("params", "r");
    if (file && (fscanf(file, "%d", &hertz) != 1 || fclose(file))) return 1;
    if (system("true")) return 1;
    fputs("solving\n", stderr);
    while (access("go", F_OK)) usleep(20000);
    printf("%d Hz\n", hertz);
}
