// Vast blocks are freed one by one, after a team could have seen them.
#include <stdlib.h>

enum { BLOCKS = 100 };

int main(void) {
    char *volatile blocks[BLOCKS];
    for (int i = 0; i < BLOCKS; i++) blocks[i] = malloc(300 << 20);
#pragma omp parallel for
    for (int i = 0; i < 4; i++) blocks[i][0] = 1;
    for (int i = 0; i < BLOCKS; i++) free(blocks[i]);  // planted
}
