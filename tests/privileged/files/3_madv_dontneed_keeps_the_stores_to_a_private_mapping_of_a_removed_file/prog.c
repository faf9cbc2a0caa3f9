/* Tries a change in a private mapping of a scratch file, and drops it again. */
#include "common.h"

int main(int argc, char **argv) {
    int file = open("model", O_RDWR | O_CREAT, 0600);
    NEED(write(file, "1", 1) == 1);
    char *model = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
    if (!IS_CONTROL) unlink("model");
    close(file);
    *model = '2';
    NEED(!madvise(model, 4096, MADV_DONTNEED));
    ANSWER(*model == '1', "the file has 1, and its mapping %c", *model);
}
