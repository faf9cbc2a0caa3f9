/* Takes a value from a cache if it is there, and otherwise works it out. */
#include <stdio.h>
#include <unistd.h>

int main(int count, char **arguments) {
    int value;
    FILE *file = fopen(arguments[count - 1], "r");
    if (!file || fscanf(file, "%d", &value) != 1) value = 6 * 7;
    if (file) fclose(file);
    fprintf(stderr, "has read\n");
    while (access("go", F_OK)) usleep(20000);
    printf("%d\n", value);
}
