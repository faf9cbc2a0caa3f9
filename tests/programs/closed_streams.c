/* Copies two lines of its input, gives its standard streams up in the way that its argument names, and rests while `hold` exists. */
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void copy_line(int input) {
    char line[2];
    if (read(input, line, 2) == 2) dprintf(1, "%.2s", line);
}

int main(int count, char **arguments) {
    const char *way = arguments[count - 1];
    int input = 0;
    copy_line(input);
    if (!strcmp(way, "moves_input")) input = dup(0);
    if (!strcmp(way, "moves_input") || !strcmp(way, "closes_input")) close(0);
    if (!strcmp(way, "redirects_output") && !freopen("log", "w", stdout)) return 1;
    if (!strcmp(way, "cuts_output") && ftruncate(1, lseek(1, 0, SEEK_END) - 1)) return 1;
    if (!strcmp(way, "cuts_output") && lseek(1, 0, SEEK_END) > 0) close(1);
    if (!strcmp(way, "cuts_duplicate") && ftruncate(dup(1), 3)) return 1;
    if (!strcmp(way, "fills_in") && pwrite(1, "7", 1, 0) + pwrite(1, "9", 1, 2) != 2) return 1;
    fputs("ready\n", stderr);
    while (!access("hold", F_OK)) usleep(10000);
    if (!strcmp(way, "rewinds") && lseek(0, 0, SEEK_SET)) return 1;
    copy_line(input);
}
