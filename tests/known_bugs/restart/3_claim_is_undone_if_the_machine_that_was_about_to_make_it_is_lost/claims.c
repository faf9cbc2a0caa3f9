/* Whoever first makes the shot's claim does it. */
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    fputs("ready\n", stderr);
    while (access("start", F_OK)) usleep(1000);
    puts(open("claim", O_WRONLY | O_CREAT | O_EXCL, 0644) < 0 ? "lost" : "won");
}
