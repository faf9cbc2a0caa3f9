/* Makes the system call of the given number, with zeroes for its arguments, and says how it failed. */
#include "common.h"

int main(int argc, char **argv) {
    CHECK(argc == 2 && syscall(atol(argv[1]), 0, 0, 0, 0, 0, 0) == -1);
    puts(strerrorname_np(errno));
}
