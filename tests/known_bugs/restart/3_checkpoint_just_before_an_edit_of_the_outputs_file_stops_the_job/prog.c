/* Prints 10 MB, and then keeps writing a mark far back and going to the end again. With an argument it only prints. */
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
    static char line[1000];
    memset(line, 'x', sizeof line);
    for (int count = 0; count < 10000; count++) fwrite(line, 1, sizeof line, stdout);
    if (fflush(stdout)) return 3;
    for (int turn = 0; turn < 600; turn++, usleep(turn % 20 * 1000))
        if (argc == 1 && pwrite(STDOUT_FILENO, "mark", 4, 3000000) != 4) return 3;
}
