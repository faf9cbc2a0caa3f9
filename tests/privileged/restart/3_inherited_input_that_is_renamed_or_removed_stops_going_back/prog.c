/* Counts the bytes of the model that it is given as descriptor 3. */
#include "common.h"

int main(void) {
    char piece[4096];
    long bytes = 0;
    for (long got; (got = read(3, piece, sizeof piece)) > 0;) bytes += got;
    fprintf(stderr, "at end\n");
    await("end");
    ANSWER(bytes == 1 << 20, "the model has %ld bytes", bytes);
}
