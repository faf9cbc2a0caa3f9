/* Usage: staged FOLDER [itself]. Copies `model` to FOLDER, by cp or by itself. Then it reads the copy for each of 300 shots. */
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int velocity(const char *path) {
    FILE *file = fopen(path, "r");
    int value;
    if (!file || fscanf(file, "%d", &value) != 1 || fclose(file)) exit(3);
    return value;
}

int main(int argc, char **argv) {
    char copy[500], command[600];
    snprintf(copy, sizeof copy, "%s/model", argv[1]);
    snprintf(command, sizeof command, "cp model %s", copy);
    if (argc > 2) {
        FILE *file = fopen(copy, "w");
        if (!file || fprintf(file, "%d\n", velocity("model")) < 0 || fclose(file)) return 3;
    } else if (system(command)) {
        return 3;
    }
    long sum = 0;
    for (int shot = 0; shot < 300; shot++) {
        sum += velocity(copy);
        fprintf(stderr, "at %d\n", shot);
        usleep(30000);
    }
    printf("%ld\n", sum);
    return 0;
}
