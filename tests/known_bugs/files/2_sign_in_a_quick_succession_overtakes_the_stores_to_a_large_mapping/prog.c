/* Writes a long log, stores to a large mapped file, and prints its name for the next program of the pipeline. */
#include "common.h"

enum { BYTES = 256 << 20 };

int main(int argc, char **argv) {
    int file = open("snapshot", O_RDWR | O_CREAT | O_TRUNC, 0600), log = open("log", O_WRONLY | O_CREAT, 0600);
    NEED(!ftruncate(file, BYTES));
    char *snapshot = mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    for (int line = 0; line < 100000 && !IS_CONTROL; line++) NEED(write(log, "trace\n", 6) == 6);
    snapshot[0] = 'x';
    puts("snapshot"), fflush(stdout);
    await("read");
}
