/* Keeps a private file in the shared tmp/, or with an argument in a private folder there, and removes it once the file "remove"
   exists. It ends at "go". */
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

static void await(const char *name) {
    while (access(name, F_OK)) usleep(20000);
}

int main(int count, char **words) {
    const char *name = count > 1 ? "tmp/notes/first" : "tmp/notes";
    umask(count > 1 ? 022 : 077);
    if (count > 1 && mkdir("tmp/notes", 0700)) return 3;
    FILE *file = fopen(name, "w");
    fputs("secret", file);
    fclose(file);
    fputs("made\n", stderr);
    await("resumed");
    if (!access("go", F_OK)) return access(name, R_OK);
    if (unlink(name) || (count > 1 && rmdir("tmp/notes"))) return 4;
    fputs("removed\n", stderr);
    await("go");
}
