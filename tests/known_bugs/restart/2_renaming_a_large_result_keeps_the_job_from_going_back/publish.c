/* Writes a result under a draft's name, and then gives it its own. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void gate(const char *name) {
    fprintf(stderr, "at %s\n", name);
    while (access(name, F_OK)) usleep(20000);
}

int main(int argc, char **argv) {
    int file = open("image.draft", O_WRONLY | O_CREAT, 0666);
    if (pwrite(file, "!", 1, atol(argv[1]) << 20) != 1 || close(file)) return 1;
    gate("one");
    if (rename("image.draft", "image")) return 1;
    gate("two");
    puts("done");
    return 0;
}
