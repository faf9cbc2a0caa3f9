/* Writes its shot to the start of a shared file through a mapping, or in the control by a call, and has done with that file. */
#include "common.h"

int main(int argc, char **argv) {
    int file = open("shots", O_RDWR);
    if (IS_CONTROL) {
        NEED(pwrite(file, "first", 5, 0) == 5);
    } else {
        char *view = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        NEED(view != MAP_FAILED && memcpy(view, "first", 5) && !munmap(view, 4096));
    }
    NEED(!fsync(file) && !close(file));
    fputs("at one\n", stderr);
    await("one");
}
