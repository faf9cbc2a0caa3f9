#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

int main(void) {
    char shot[3] = "";
    int is_first = mkdir("claim", 0777) == 0;
    while (!is_first && access("go", F_OK)) usleep(20000);
    if (read(63, shot, 2) != 2) return 1;
    printf("shot %s", shot), fflush(stdout);
    fputs("solving\n", stderr);
    while (access("go", F_OK)) usleep(20000);
}
