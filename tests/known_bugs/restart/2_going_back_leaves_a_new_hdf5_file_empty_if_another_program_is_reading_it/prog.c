/* Writes a file for each shot that has none yet, locked as HDF5 locks its files. */
#include "common.h"
#include <sys/file.h>

int main(void) {
    const char *names[] = {"shot0", "shot1", "shot2", "shot3"};
    for (int shot = 0; shot < 4; shot++) {
        if (!access(names[shot], F_OK)) continue;
        compute(300);
        int file = open(names[shot], O_RDWR | O_CREAT | O_TRUNC, 0600);
        NEED(!flock(file, LOCK_EX | LOCK_NB) && write(file, "traces", 6) == 6 && !close(file));
    }
    fputs("at end\n", stderr);
    await("end");
    struct stat status;
    NEED(!stat(names[1], &status));
    ANSWER(status.st_size == 6, "the second shot has %ld of 6 bytes", status.st_size);
}
