#include "common.h"
int main(int argc, char **argv) {
    int file = open("trace", O_RDWR | O_CREAT, 0600), count = 0;
    NEED(file >= 0 && ftruncate(file, 4096) == 0);
    for (; count < (IS_CONTROL ? 100 : 32800); count++) {
        char *trace = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, file, 0);
        if (trace == MAP_FAILED || mprotect(trace, 4096, PROT_READ | PROT_WRITE)) return ANSWER(0, "mapping %d: %m", count + 1), 0;
        trace[0]++;
        munmap(trace, 4096);
    }
    ANSWER(1, "%d mappings", count);
}
