#include "common.h"

enum { MIDDLE = 20 << 20 };
static char samples[1 << 20];

/* Prints 40 MB, and marks bytes in their middle for as long as it can read them back, or for 0.2 s. */
int main(int argc, char **argv) {
    if (argc > 1 && !IS_CONTROL) return system(argv[0]) != 0;
    int output = open("/proc/self/fd/1", O_RDONLY), marks = 0;
    memset(samples, 'a', sizeof samples);
    for (int piece = 0; piece < 21; piece++) write(1, samples, sizeof samples);
    NEED(pwrite(1, "a", 1, 2 * MIDDLE) == 1);
    char byte = 'a';
    for (double end = now() + 0.2; now() < end && (pread(output, &byte, 1, MIDDLE), byte); compute(0.05))
        NEED(pwrite(1, "X", 1, MIDDLE + ++marks) == 1);
    fprintf(stderr, "marks %d\n", marks);
}
