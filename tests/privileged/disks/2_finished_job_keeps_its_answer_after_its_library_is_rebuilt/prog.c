/* Writes what its library computes. */
#include <stdio.h>

int kernel(void);

int main(void) {
    FILE *file = fopen("result", "w");
    return !file || fprintf(file, "%d\n", kernel()) < 0 || fclose(file);
}
