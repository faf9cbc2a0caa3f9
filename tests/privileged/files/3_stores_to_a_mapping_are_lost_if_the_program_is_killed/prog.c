/* Records its progress in a mapped file, and is killed. */
#include "common.h"
#include <sys/prctl.h>

int main(int argc, char **argv) {
    int file = open("progress", O_RDWR | O_CREAT, 0600);
    NEED(write(file, "0", 1) == 1);
    char *progress = mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    cue("started");
    *progress = '1';
    if (IS_CONTROL) msync(progress, 1, MS_SYNC);
    prctl(PR_SET_NAME, "stored");
    for (;;) pause();
}
