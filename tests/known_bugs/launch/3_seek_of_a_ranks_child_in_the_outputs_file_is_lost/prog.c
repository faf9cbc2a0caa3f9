/* A child of rank 0 prints a header and three samples, and then fills their number in. */
#include "common.h"

int main(int argc, char **argv) {
    if (argc == 1) return lockclock_rank() == 0 && system("./prog child");
    printf("n=0\n1 2 3\n"), rewind(stdout), printf("n=3\n");
}
