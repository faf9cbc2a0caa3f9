/* Reads many small traces, and then its parameters. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    char name[32], text[20] = "";
    for (int trace = 0; trace < atoi(argv[1]); trace++) {
        sprintf(name, "trace%d", trace);
        if (close(open(name, O_RDONLY))) return 1;
    }
    int file = open("parameters", O_RDONLY);
    if (read(file, text, sizeof text - 1) < 0 || close(file)) return 1;
    sleep(1);
    fputs("read\n", stderr);
    while (access("go", F_OK)) usleep(20000);
    puts(text);
    return 0;
}
