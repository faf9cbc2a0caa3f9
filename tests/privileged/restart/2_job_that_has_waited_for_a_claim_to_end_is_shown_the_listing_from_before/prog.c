/* Waits until a producer has ended, and counts its shots. The producer has a claim by mkdir, or a record lock, until all are there. */
#include "common.h"
#include <dirent.h>

static int count_shots(void) {
    int shots = 0;
    DIR *folder = opendir("shots");
    for (struct dirent *entry; (entry = readdir(folder));) shots += entry->d_name[0] != '.';
    closedir(folder);
    return shots;
}

static int is_producing(const char *how) {
    if (!strcmp(how, "mkdir")) return mkdir("claim", 0777) || rmdir("claim");
    int file = open("lock", O_RDWR), is_locked = lockf(file, F_TEST, 0);
    close(file);
    return is_locked;
}

int main(int argc, char **argv) {
    if (is_producing(argv[1])) {
        fprintf(stderr, "at wait, with %d shots so far\n", count_shots());
        await("awake"); /* A long sleep. */
        while (is_producing(argv[1])) usleep(10000);
    }
    int shots = count_shots();
    ANSWER(shots == 3, "by %s the producer had ended with 3 shots, and the job found %d", argv[1], shots);
}
