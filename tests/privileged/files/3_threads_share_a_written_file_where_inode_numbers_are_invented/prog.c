#include "common.h"

static void *add(void *unused) {
    int file = open("total", O_RDWR);
    char total;
    NEED(pread(file, &total, 1, 0) == 1 && ++total && pwrite(file, &total, 1, 0) == 1 && !close(file));
    return unused;
}

int main(void) {
    int file = open("total", O_RDWR | O_CREAT, 0600);
    char total = 0;
    NEED(pwrite(file, &total, 1, 0) == 1 && !fsync(file) && pread(file, &total, 1, 0) == 1);
    for (int i = 0; i < 3; i++) join(spawn(add, 0));
    NEED(pread(file, &total, 1, 0) == 1);
    ANSWER(total == 3, "three threads have counted to %d", total);
}
