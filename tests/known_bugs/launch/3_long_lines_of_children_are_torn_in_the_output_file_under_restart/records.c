/* Runs four copies of itself side by side. Each writes 1,000 lines of its own letter, each line by one call. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int count, char **arguments) {
    static char line[1 << 16];
    if (count == 2) {
        snprintf(line, sizeof line, "for letter in a b c d; do %s %s $letter & done; wait", arguments[0], arguments[1]);
        return system(line) != 0;
    }
    int length = atoi(arguments[1]);
    memset(line, arguments[2][0], length), line[length] = '\n';
    for (int turn = 0; turn < 1000; turn++)
        if (write(1, line, length + 1) != length + 1) return 1;
    return 0;
}
