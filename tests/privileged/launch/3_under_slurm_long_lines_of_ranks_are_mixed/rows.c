/* Usage: rows WIDTH. Each rank prints 300 rows of its own letter. */
#include "gate.h"

int main(int argc, char **argv) {
    char *row = calloc(atoi(argv[1]) + 1, 1);
    memset(row, 'a' + lockclock_rank(), atoi(argv[1]));
    for (int count = 0; count < 300; count++) {
        if (count % 30 == 0) lockclock_barrier();
        puts(row);
    }
    return 0;
}
