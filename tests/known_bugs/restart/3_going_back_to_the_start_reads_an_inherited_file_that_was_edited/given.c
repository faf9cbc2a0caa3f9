/* Reads its parameters from descriptor 3, and prints them later. */
#include <stdio.h>
#include <unistd.h>

int main(void) {
    char text[20] = "";
    if (read(3, text, sizeof text - 1) < 0) return 1;
    usleep(200000);
    fputs("read\n", stderr);
    while (access("go", F_OK)) usleep(20000);
    puts(text);
    return 0;
}
