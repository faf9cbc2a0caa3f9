#include "common.h"

int main(int argc, char **argv) {
    await("opened");
    int file = open("table", O_RDWR);
    if (!IS_CONTROL) unlink("table");
    char *table = mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), seen;
    if (IS_CONTROL) unlink("table");
    *table = '1';
    cue("stored"), await("read");
    NEED(read(open("seen", O_RDONLY), &seen, 1) == 1);
    ANSWER(seen == '1', "the program stored 1, and the other read %c", seen);
}
