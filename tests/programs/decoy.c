// Puts its thread's id in a spare word near the start of libc's record of the thread, and looks at that word again once
// it has become another process. Half of a pointer there can equal the id by chance: 0x7fff is 32767.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define SPARE_WORD "%%fs:0x38"

static int kernels_id(void) {
    char path[64] = "";
    if (readlink("/proc/thread-self", path, sizeof path - 1) < 0) exit(1);
    return atoi(strrchr(path, '/') + 1);
}

int main(void) {
    int id = kernels_id(), word;
    __asm__ volatile("movl %0, " SPARE_WORD : : "r"(id));
    fputs("ready\n", stderr);
    while (kernels_id() == id) usleep(10000);
    __asm__ volatile("movl " SPARE_WORD ", %0" : "=r"(word));
    puts(word == id ? "intact" : "overwritten");
}
