#include "common.h"

int main(int argc, char **argv) {
    int file = open("memory/data", O_RDWR | O_CREAT, 0600);
    if (argc > 1 && !strcmp(argv[1], "add")) {
        volatile char *count = mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        *count = *count + 1;
        return 0;
    }
    NEED(pwrite(file, "1", 1, 0) == 1);
    sleep(3);
    volatile char *view = mmap(0, IS_CONTROL ? 1 : 5 << 20, PROT_READ, MAP_PRIVATE, file, 0);
    NEED(*view == '1' && !system("./prog add"));
    ANSWER(*view == '2', "the mapping shows %c", *view);
}
