/* Usage: mover move|try. Renames the file `input`, or tries to write it and does without if it may not. Then it computes. */
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    if (argv[1][0] == 'm') {
        if (rename("input", "input.taken")) return 3;
    } else {
        FILE *file = fopen("input", "w");
        if (file) fclose(file);
    }
    fprintf(stderr, "done\n");
    for (int step = 0; step < 150; step++) usleep(20000);
    return 0;
}
