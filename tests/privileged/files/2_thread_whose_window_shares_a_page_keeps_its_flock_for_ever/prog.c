/* main keeps the head of a file mapped. Threads update a record that begins in that page, each under flock, and close the file. */
#include "common.h"
#include <sys/file.h>

static void *update(void *unused) {
    int file = open("table", O_RDWR);
    NEED(flock(file, LOCK_EX) == 0);
    char *window = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, file, control ? 8192 : 0);
    NEED(window != MAP_FAILED);
    window[4096]++;
    munmap(window, 8192), close(file);
    return unused;
}

static void *update_twice(void *unused) { return update(update(unused)); }

int main(int argc, char **argv) {
    control = IS_CONTROL;
    int file = open("table", O_RDWR | O_CREAT | O_TRUNC, 0600);
    NEED(ftruncate(file, 1 << 16) == 0 && mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0) != MAP_FAILED);
    join(spawn(update_twice, 0));
    char count = 0;
    pread(file, &count, 1, control ? 12288 : 4096);
    ANSWER(count == 2, "%d updates of 2", count);
}
