// Usage: leaver loud | quiet | filter | idle | take BYTES. Leaves a child that goes on when `go` exists, or copies some of its input.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define AWAIT "until [ -e go ]; do sleep 0.05; done"

int main(int count, char **words) {
    if (!strcmp(words[1], "loud")) {
        puts("leaving"), fflush(stdout);
        return system("(" AWAIT "; echo later; echo its errors too >&2) &") != 0;
    }
    if (!strcmp(words[1], "quiet")) return system("exec > /dev/null 2>&1; (" AWAIT "; touch done) & echo $! > child") != 0;
    if (!strcmp(words[1], "filter")) return system("exec 3<&0; (sleep 2; wc -l <&3) &") != 0;
    if (!strcmp(words[1], "idle")) {
        puts("leaving"), fflush(stdout);
        return system("exec 3<&0 > /dev/null 2>&1; (" AWAIT "; timeout 1 cat <&3; echo $? > s; mv s status) &") != 0;
    }
    char buffer[4096];
    for (long left = atol(words[2]), got = 1; left > 0 && got > 0; left -= got) {
        got = read(0, buffer, left < sizeof buffer ? left : sizeof buffer);
        if (got < 0 || fwrite(buffer, 1, got, stdout) != got) return 1;
    }
    return 0;
}
