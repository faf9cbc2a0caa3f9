/* Points `current` at each shot in turn, and reads `current/f`. With an argument it reads the shots by their own names. */
#include <stdio.h>
#include <unistd.h>

int main(int count, char **arguments) {
    const char *shots[] = {"a", "b"}, *files[] = {"a/f", "b/f"};
    int sum = 0, value;
    for (int i = 0; i < 2; i++) {
        unlink("current");
        if (symlink(shots[i], "current")) return 1;
        FILE *file = fopen(count > 1 ? files[i] : "current/f", "r");
        if (!file || fscanf(file, "%d", &value) != 1 || fclose(file)) return 1;
        sum += value;
    }
    fprintf(stderr, "has read\n");
    while (access("go", F_OK)) usleep(20000);
    printf("%d\n", sum);
}
