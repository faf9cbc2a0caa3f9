/* Makes sure of its folder of results, or clears an old mark, and then counts its shots. Neither call changes anything. */
#include "common.h"
#include <dirent.h>

int main(int argc, char **argv) {
    if (!strcmp(argv[1], "mkdir")) NEED(mkdir("results", 0777) && errno == EEXIST);
    if (!strcmp(argv[1], "unlink")) NEED(unlink("finished") && errno == ENOENT);
    int shots = 0;
    DIR *folder = opendir("shots");
    for (struct dirent *entry; (entry = readdir(folder));) shots += entry->d_name[0] != '.';
    closedir(folder);
    fprintf(stderr, "at end\n");
    await("end");
    ANSWER(shots == 2, "after a vain %s, the job had found 2 shots, and ended with %d", argv[1], shots);
}
