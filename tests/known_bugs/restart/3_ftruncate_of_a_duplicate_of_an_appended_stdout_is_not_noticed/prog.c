/* Takes back its last line of output, through a duplicate of the descriptor. */
#include "common.h"

int main(int argc, char **argv) {
    int file = IS_CONTROL ? 1 : dup(1);
    write(file, "first\ndraft\n", 12);
    await("shown");
    NEED(!ftruncate(file, 6));
    write(file, "final\n", 6);
}
