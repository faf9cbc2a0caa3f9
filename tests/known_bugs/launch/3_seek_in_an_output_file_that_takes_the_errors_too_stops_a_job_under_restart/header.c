/* Prints a header and a line, and then completes the header. */
#include <stdio.h>

int main(void) {
    printf("? lines\ntrace\n");
    if (fseek(stdout, 0, SEEK_SET)) return 3;
    printf("1");
    return fflush(stdout) ? 3 : 0;
}
