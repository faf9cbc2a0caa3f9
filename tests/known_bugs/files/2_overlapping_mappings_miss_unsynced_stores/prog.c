#include "common.h"

int main(int argc, char **argv) {
    int file = open("data.bin", O_CREAT | O_RDWR | O_TRUNC, 0600);
    NEED(!ftruncate(file, (IS_CONTROL ? 3 : 2) * 4096));
    volatile char *low = mmap(0, 2 * 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    NEED(!ftruncate(file, 3 * 4096));
    volatile char *high = mmap(0, 2 * 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 4096);
    low[4096] = 42;
    ANSWER(high[0] == 42, "42 was stored through one mapping, and the other shows %d", high[0]);
}
