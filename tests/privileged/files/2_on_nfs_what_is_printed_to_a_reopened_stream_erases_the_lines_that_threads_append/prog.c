/* One thread after another appends a line to the log by its name, and then prints one to the stream that leads there. */
#include "common.h"

enum { ITERATIONS = 30 };
static FILE *progress;

static void *shoot(void *shot) {
    FILE *log = fopen("log", "a");
    NEED(log && fprintf(log, "shot %ld\n", (long)shot) > 0 && !fflush(log) && !fsync(fileno(log)) && !fclose(log));
    NEED(fprintf(progress, "iteration %ld\n", (long)shot) > 0 && !fflush(progress));
    return 0;
}

int main(int argc, char **argv) {
    progress = IS_CONTROL ? fopen("log", "a") : freopen("log", "a", stderr);
    for (long shot = 0; shot < ITERATIONS; shot++) join(spawn(shoot, shot));
    char line[100];
    int lines = 0, number;
    for (FILE *again = fopen("log", "r"); fgets(line, sizeof line, again);)
        lines += sscanf(line, "shot %d", &number) == 1 || sscanf(line, "iteration %d", &number) == 1;
    ANSWER(lines == 2 * ITERATIONS, "the log has %d of its %d lines", lines, 2 * ITERATIONS);
}
