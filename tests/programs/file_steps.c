// Takes the steps in the file `steps` within the folder `work`, and prints how each has ended. Any may fail.
#include <assert.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int show(const char *name) {
    FILE *file = fopen(name, "r");
    if (!file) return -1;
    for (int byte; (byte = getc(file)) != EOF;) putchar(byte);
    return fclose(file);
}

static int put(const char *name, const char *mode, const char *text) {
    FILE *file = fopen(name, mode);
    return file ? fprintf(file, "%s\n", text), fclose(file) : -1;
}

static int take(const char *step, char *rest) {
    // A child's own looks find files as they are, so its status is left out.
    if (!strcmp(step, "run")) return system(rest) < 0;
    // In a native run the program stands in for the other program, whose command must succeed.
    if (!strcmp(step, "rival")) return system(rest) ? exit(9), 1 : 0;
    char *name = strsep(&rest, " ");
    if (!strcmp(step, "show")) return show(name);
    if (!strcmp(step, "look")) return access(name, F_OK);
    if (!strcmp(step, "write")) return put(name, "w", rest);
    if (!strcmp(step, "add")) return put(name, "a", rest);
    if (!strcmp(step, "chmod")) return chmod(name, 0750);
    if (!strcmp(step, "move")) return rename(name, rest);
    if (!strcmp(step, "remove")) return remove(name);
    if (!strcmp(step, "mkdir")) return mkdir(name, 0777);
    if (!strcmp(step, "link")) return symlink(name, rest);
    assert(!strcmp(step, "at"));
    fprintf(stderr, "at %s\n", name);
    char gate[20];
    for (sprintf(gate, "../%s", name); access(gate, F_OK);) usleep(10000);
    return 0;
}

int main(void) {
    static char steps[4096];
    FILE *file = fopen("steps", "r");
    assert(fread(steps, 1, sizeof steps - 1, file) && !fclose(file) && !chdir("work"));
    for (char *lines = steps, *line; (line = strsep(&lines, "\n"));) {
        char *step = strsep(&line, " ");
        int has_failed = take(step, line);
        if (strcmp(step, "at") && strcmp(step, "rival")) printf("%s %s\n", step, has_failed ? "failed" : "done");
    }
}
