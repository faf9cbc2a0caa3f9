/* Threads write binary traces to the standard output with no lock but the stream's own, one fwrite for each. */
#include "common.h"

enum { TRACES = 1200, MOST_SAMPLES = 60000 };

static int samples_of(int trace) { return trace % 50 ? 2 + trace : MOST_SAMPLES; }

static void write_traces(void) {
#pragma omp parallel for num_threads(6)
    for (int trace = 0; trace < TRACES; trace++) {
        int *samples = malloc(samples_of(trace) * sizeof *samples);
        for (int i = 0; i < samples_of(trace); i++) samples[i] = trace + i;
        fwrite(samples, sizeof *samples, samples_of(trace), stdout);
        free(samples);
    }
}

static void read_traces(void) {
    int count = 0;
    for (int trace, sample; fread(&trace, sizeof trace, 1, stdin); count++)
        for (int i = 1; i < samples_of(trace); i++) CHECK(fread(&sample, sizeof sample, 1, stdin) && sample == trace + i);
    printf("%d whole traces\n", count);
}

int main(int count, char **arguments) {
    if (!strcmp(arguments[1], "reopen")) CHECK(freopen("file", "w", stdout));
    if (!strcmp(arguments[1], "read")) read_traces();
    else write_traces();
}
