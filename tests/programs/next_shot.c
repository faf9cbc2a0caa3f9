// Does to a file `snapshots` what a migration's next shot does: adds up what is there, empties it, and writes a little anew.
// Then it waits at its gate, and prints that sum. It also prints any stash that it finds, or with an argument that a child does.
#include <dirent.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
    static uint64_t words[1 << 13];
    uint64_t sum = 0;
    FILE *file = fopen("snapshots", "r");
    for (size_t count; (count = fread(words, sizeof *words, sizeof words / sizeof *words, file));)
        for (size_t at = 0; at < count; at++) sum = sum * 31 + words[at];
    fclose(file);
    file = fopen("snapshots", "w");
    fputs("the next shot's\n", file);
    fclose(file);
    DIR *here = opendir(".");
    for (struct dirent *entry; (entry = readdir(here));)
        if (strstr(entry->d_name, "stash")) puts(entry->d_name);
    closedir(here);
    fputs("at one\n", stderr);
    while (access("one", F_OK)) usleep(20000);
    if (argc > 1 && system("find .")) return 3;
    printf("%lx\n", sum);
}
