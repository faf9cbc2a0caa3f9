/* Follows `traces`, to which another program appends, and adds up its bytes until a full stop comes. */
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    int traces = open("traces", O_RDONLY);
    long count = 0;
    for (char byte = 0; byte != '.';) {
        long got = read(traces, &byte, 1);
        if (got < 0) return 3;
        if (got == 0) usleep(20000);
        if (got == 1 && ++count == 100) fputs("following\n", stderr);
    }
    printf("%ld\n", count);
    return 0;
}
