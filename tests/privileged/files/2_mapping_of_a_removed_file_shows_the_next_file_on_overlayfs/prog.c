/* Maps a scratch file for reading, removes it, and then writes another file. One thread. */
#include "common.h"
static void make(const char *name, char byte) {
    char bytes[8192];
    memset(bytes, byte, sizeof bytes);
    int file = creat(name, 0600);
    NEED(file >= 0 && write(file, bytes, sizeof bytes) == sizeof bytes && !close(file));
}
int main(int argc, char **argv) {
    NEED(!chdir("merged"));
    make("table", 'a');
    int file = open("table", O_RDONLY);
    const char *table = mmap(0, 8192, PROT_READ, MAP_SHARED, file, 0);
    NEED(table != MAP_FAILED && !close(file));
    if (!IS_CONTROL) unlink("table");
    make("result", 'b');
    ANSWER(table[0] == 'a', "the table of a's reads as '%c'", table[0]);
    unlink("result"), unlink("table");
}
