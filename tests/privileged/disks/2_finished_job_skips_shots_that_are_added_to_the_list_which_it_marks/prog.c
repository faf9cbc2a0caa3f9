/* Does the shots of a list that begin with a minus, and turns that into a plus. */
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    char line[4];
    int list = open("shots", O_RDWR);
    for (off_t at = 0; pread(list, line, sizeof line, at) == sizeof line; at += sizeof line) {
        if (line[0] != '-') continue;
        printf("shot %c\n", line[2]);
        if (pwrite(list, "+", 1, at) != 1) return 3;
    }
    return close(list);
}
