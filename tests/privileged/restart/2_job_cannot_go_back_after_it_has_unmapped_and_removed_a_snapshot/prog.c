// Writes a snapshot and maps it for reading. After a checkpoint it unmaps that, and removes it.
#include "common.h"

static char field[1 << 20];

static void gate(const char *name) {
    fprintf(stderr, "at %s\n", name);
    await(name);
}

int main(int argc, char **argv) {
    int file = open("snapshot", O_RDWR | O_CREAT, 0600);
    NEED(write(file, memset(field, 1, sizeof field), sizeof field) == sizeof field);
    if (IS_CONTROL) close(file), file = open("snapshot", O_RDONLY);
    char *snapshot = mmap(NULL, sizeof field, PROT_READ, MAP_SHARED, file, 0);
    close(file);
    gate("one");
    int value = snapshot[5000];
    munmap(snapshot, sizeof field);
    unlink("snapshot");
    gate("two");
    ANSWER(value == 1, "the snapshot has %d", value);
}
