// Prints a row in pieces, and notes how far it has come.
#include "common.h"

static volatile int column;

static void *print_row(void *unused) {
    flockfile(stdout);
    printf("RIGHT");
    for (int index = 1; index <= 3; index++) column = index, printf(" %d", index);
    printf("\n");
    funlockfile(stdout);
    return unused;
}

int main(void) { join(spawn(print_row, 0)); }
