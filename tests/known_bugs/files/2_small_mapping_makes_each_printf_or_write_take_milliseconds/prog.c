/* A thread marks each trace in a mapped file of 1 MB, and prints a line. In the control the marks are in memory. */
#include "common.h"

enum { BYTES = 1000000, TRACES = 200000, PATIENCE_SECONDS = 20 };
static char *marks;

static void *work(void *unused) {
    double start = now();
    long trace = 0;
    for (; trace < TRACES && now() - start < PATIENCE_SECONDS; trace++) marks[trace] = 1, printf("trace %ld\n", trace);
    ANSWER(trace == TRACES, "%ld of %d lines in %.1f s", trace, TRACES, now() - start);
    return NULL;
}

int main(int argc, char **argv) {
    int file = open("marks", O_RDWR | O_CREAT | O_TRUNC, 0600);
    NEED(!ftruncate(file, BYTES));
    marks = IS_CONTROL ? malloc(BYTES) : mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    join(spawn(work, 0));
}
