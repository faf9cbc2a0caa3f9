/* main begins a gather. A thread on another machine appends a shot, and closes the file. main then opens it and counts. */
#include "common.h"
#include <omp.h>

static void step(const char *name, const char *cue) { fprintf(stderr, "at %s\n", name); await(cue); }

static void append(const char *text) {
    FILE *file = fopen("gather", "a");
    NEED(file && fputs(text, file) >= 0 && !fclose(file));
}

int main(void) {
    append("header ");
    step("one", "../one");
#pragma omp parallel num_threads(3)
    if (omp_get_thread_num() == 2) append("shot ");
    step("two", "../two");
    char text[99] = "";
    NEED(read(open("gather", O_RDONLY), text, sizeof text - 1) >= 0);
    ANSWER(!strcmp(text, "header shot "), "the gather has \"%s\"", text);
}
