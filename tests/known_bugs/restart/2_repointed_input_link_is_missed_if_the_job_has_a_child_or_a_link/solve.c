/* Sums a model, which takes until a file appears. With an argument it first does one more ordinary thing. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int count, char **words) {
    if (count > 1 && !strcmp(words[1], "child") && system("true")) return 1;
    if (count > 1 && !strcmp(words[1], "link") && symlink("results", "latest")) return 1;
    FILE *file = fopen("model", "r");
    long sum = 0;
    for (int byte; (byte = getc(file)) != EOF;) sum += byte;
    fclose(file);
    fprintf(stderr, "solving\n");
    while (access("go", F_OK)) usleep(20000);
    printf("the image of model %ld\n", sum);
    return 0;
}
