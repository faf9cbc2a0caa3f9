/* A table of 256 MB is staged in /dev/shm and mapped for reading. The program reads 38 MB of text from a child, which knows nothing of the table. */
#include "common.h"

int main(int argc, char **argv) {
    static char piece[1 << 20];
    char name[64], line[64];
    snprintf(name, sizeof name, "%s/table-XXXXXX", IS_CONTROL ? "." : "/dev/shm");
    int file = mkstemp(name);
    NEED(file >= 0);
    memset(piece, 1, sizeof piece);
    for (int i = 0; i < 256; i++) NEED(write(file, piece, sizeof piece) == sizeof piece);
    char *table = mmap(0, 256 << 20, PROT_READ, MAP_SHARED, file, 0);
    NEED(table != MAP_FAILED);
    close(file), unlink(name);
    FILE *input = popen("seq 5000000", "r");
    long sum = 0;
    while (fgets(line, sizeof line, input)) sum += table[atol(line)];
    pclose(input);
    ANSWER(sum == 5000000, "%ld of 5000000", sum);
}
