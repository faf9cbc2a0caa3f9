/* Reads a depth through /dev/fd/9, and prints it at a cue. It is right if that is the depth of the last command. */
#include "common.h"

int main(void) {
    int depth = 0;
    FILE *file = fopen("/dev/fd/9", "r");
    NEED(file && fscanf(file, "%d", &depth) == 1 && !fclose(file));
    while (!cued("end")) fprintf(stderr, "at work\n"), usleep(100000);
    ANSWER(depth == 50, "depth %d", depth);
}
