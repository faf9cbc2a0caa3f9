/* Maps a file privately, writes to it by a call, and loads that byte. In the control the mapping is only for reading. */
#include "common.h"

int main(int argc, char **argv) {
    int file = open("model", O_RDWR | O_CREAT | O_TRUNC, 0600);
    NEED(write(file, "1", 1) == 1);
    volatile char *model = mmap(NULL, 1, PROT_READ | (IS_CONTROL ? 0 : PROT_WRITE), MAP_PRIVATE, file, 0);
    NEED(model != MAP_FAILED && pwrite(file, "2", 1, 0) == 1);
    ANSWER(*model == '2', "the mapping shows %c", *model);
}
