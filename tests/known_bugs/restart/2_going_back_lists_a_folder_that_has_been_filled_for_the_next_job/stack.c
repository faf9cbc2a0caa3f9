/* Adds up the shots that are there at its start. */
#include <glob.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    glob_t shots;
    int sum = 0, value;
    if (glob("shots/*", 0, NULL, &shots)) return 1;
    for (size_t i = 0; i < shots.gl_pathc; i++) {
        FILE *file = fopen(shots.gl_pathv[i], "r");
        if (!file || fscanf(file, "%d", &value) != 1) return 1;
        fclose(file);
        sum += value;
    }
    fprintf(stderr, "solving\n");
    while (access("go", F_OK)) usleep(10000); /* stands for the computing */
    printf("%d\n", sum);
}
