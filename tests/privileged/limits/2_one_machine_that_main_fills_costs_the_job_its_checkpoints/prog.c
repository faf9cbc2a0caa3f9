/* `main` fills so many more megabytes for each argument, and then waits for the cue with that argument's number. At last it checks them. */
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { WORDS = 1 << 17, MOST = 1024 };

static unsigned long value(long part, long index) { return (part * WORDS + index + 1) * 0x9E3779B97F4A7C15ul; }

int main(int argc, char **argv) {
    static unsigned long *parts[MOST];
    long count = 0, wrong = 0;
    for (int stage = 1; stage < argc; stage++) {
        for (long end = count + atol(argv[stage]); count < end; count++) {
            parts[count] = malloc(WORDS * sizeof **parts);
            for (long i = 0; i < WORDS; i++) parts[count][i] = value(count, i);
        }
        char cue[32];
        sprintf(cue, "%d.cue", stage);
        while (access(cue, F_OK)) usleep(50000);
    }
    for (long part = 0; part < count; part += 16) wrong += parts[part][part] != value(part, part);
    printf("%s %ld words are wrong\n", wrong ? "WRONG" : "RIGHT", wrong);
}
