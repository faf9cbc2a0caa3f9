/* Opens all the files that it may, closes so many again, and waits for the file `go`. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int files[256], count = 0;
    while (count < 256 && (files[count] = open("/dev/null", O_RDONLY)) >= 0) count++;
    for (int spare = atoi(argv[argc - 1]); spare > 0; spare--) close(files[--count]);
    fputs("ready\n", stderr);
    while (access("go", F_OK)) usleep(10000);
    puts("done");
}
