// Makes its output folder by a child, as much Fortran does, or else by itself. Or it has a child change an input, or reads one.
// Then it works on 300 MB until it is told to end.
#include <assert.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

enum { CELLS = 75 << 20, STRIDE = 1024 };

int main(int argc, char **argv) {
    if (!strcmp(argv[1], "edit")) assert(!fclose(fopen("model", "r")) && !system("echo 3000 > model"));
    else if (!strcmp(argv[1], "read")) assert(fopen("model", "r"));
    else assert(!(strcmp(argv[1], "child") ? mkdir("results", 0777) : system("mkdir -p results")));
    unsigned *field = calloc(CELLS, sizeof *field);
    for (int cell = 0; cell < CELLS; cell += STRIDE) field[cell]++;
    fputs("at one\n", stderr);
    while (access("one", F_OK)) usleep(10000);
    for (int cell = 0; cell < CELLS; cell += STRIDE) assert(field[cell] == 1);
    puts("right");
}
