/* A memfd is mapped and then sealed, so that only this mapping can write to it. The program stores to it and ends. */
#include "common.h"

int main(int argc, char **argv) {
    int file = memfd_create("table", MFD_ALLOW_SEALING);
    NEED(ftruncate(file, 4096) == 0);
    char *table = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    NEED(table != MAP_FAILED && (IS_CONTROL || fcntl(file, F_ADD_SEALS, F_SEAL_FUTURE_WRITE) == 0));
    table[0] = 1;
    ANSWER(table[0] == 1, "stored");
}
