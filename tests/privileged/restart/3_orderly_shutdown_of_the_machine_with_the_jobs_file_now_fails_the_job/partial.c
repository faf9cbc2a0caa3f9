/* Appends a result for each shot to a scratch file, and adds them up at the end. */
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int value, total = 0;
    for (int shot = 1; shot <= 4; shot++) {
        if (shot == 4) fprintf(stderr, "at one\n");
        while (shot == 4 && access("one", F_OK)) usleep(20000);
        FILE *file = fopen(argv[1], "a");
        if (!file || fprintf(file, "%d\n", shot) < 0 || fclose(file)) return 1;
    }
    FILE *file = fopen(argv[1], "r");
    while (fscanf(file, "%d", &value) == 1) total += value;
    printf("%d\n", total);
    return 0;
}
