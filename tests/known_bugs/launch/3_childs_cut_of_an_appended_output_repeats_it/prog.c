/* Takes its last line back. */
#include "common.h"

int main(int argc, char **argv) {
    dprintf(1, "result\ndraft\n");
    if (argc > 2) await(argv[2]);
    return IS_CONTROL ? ftruncate(1, 15) : system("truncate -s 15 /dev/stdout");
}
