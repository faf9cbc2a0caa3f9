/* main starts a child with popen. The child and then a thread add to a counter in a mapped file of one page, each under flock. */
#include "common.h"
#include <sys/file.h>

static volatile long *counter;

static void *add(void *unused) {
    int file = open("counter", O_RDWR);
    for (int i = 0; i < 100; i++) flock(file, LOCK_EX), ++*counter, flock(file, LOCK_UN);
    return unused;
}

int main(int argc, char **argv) {
    int is_child = argc > 1 && !strcmp(argv[1], "child"), file = open("counter", O_RDWR | O_CREAT | (is_child ? 0 : O_TRUNC), 0600);
    NEED(ftruncate(file, 4096) == 0);
    counter = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (is_child) return add(0), cue("added"), getchar(), 0;
    FILE *child = popen("./prog child", "w");
    await("added");
    if (IS_CONTROL) add(0); else join(spawn(add, 0));
    pclose(child);
    ANSWER(*counter == 200, "%ld updates of 200", *counter);
}
