/* Reads four traces by one call. Their headers all go to one buffer, so that has the last. In the control each has its own. */
#include "common.h"
#include <sys/uio.h>

enum { TRACES = 4, HEADER = 60, SAMPLES = 500 };
static int headers[TRACES][HEADER], samples[TRACES][SAMPLES];

static void *read_gather(void *unused) {
    struct iovec parts[2 * TRACES];
    for (int i = 0; i < TRACES; i++) {
        parts[2 * i] = (struct iovec){headers[control ? i : TRACES - 1], sizeof *headers};
        parts[2 * i + 1] = (struct iovec){samples[i], sizeof *samples};
    }
    NEED(readv(open("traces", O_RDONLY), parts, 2 * TRACES) == sizeof headers + sizeof samples);
    return unused;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    FILE *file = fopen("traces", "w");
    for (int trace = 1; trace <= TRACES; trace++)
        for (int i = 0; i < HEADER + SAMPLES; i++) fwrite(&trace, sizeof trace, 1, file);
    fclose(file);
    join(spawn(read_gather, 0));
    ANSWER(headers[TRACES - 1][0] == TRACES, "after %d traces the header is that of trace %d", TRACES, headers[TRACES - 1][0]);
}
