/* Has a model mapped for writing, and reads it when a new file says that another program has changed it. */
#include "common.h"
#include <sys/file.h>

int main(int argc, char **argv) {
    int file = open("model", O_RDWR);
    char *model = mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    NEED(*model == '1');
    fputs("at work\n", stderr);
    await("changed");
    if (IS_CONTROL) flock(file, LOCK_SH);
    char seen = *model;
    ANSWER(seen == '2', "the file has 2, and its mapping %c", seen);
}
