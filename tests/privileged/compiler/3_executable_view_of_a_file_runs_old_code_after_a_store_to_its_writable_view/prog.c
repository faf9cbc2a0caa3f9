/* Changes a generated function through a second mapping of its file. */
#include "common.h"

int main(int argc, char **argv) {
    const unsigned char return_one[] = {0xb8, 1, 0, 0, 0, 0xc3};
    int file = memfd_create("code", 0);
    NEED(!ftruncate(file, 4096) && pwrite(file, return_one, sizeof return_one, 0) > 0);
    unsigned char *text = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    int (*function)(void) = mmap(0, 4096, PROT_READ | PROT_EXEC, MAP_SHARED, file, 0);
    NEED(function() == 1);
    text[1] = 2;
    if (IS_CONTROL) msync(text, 4096, MS_SYNC);
    int result = function();
    ANSWER(result == 2, "it returns %d", result);
}
