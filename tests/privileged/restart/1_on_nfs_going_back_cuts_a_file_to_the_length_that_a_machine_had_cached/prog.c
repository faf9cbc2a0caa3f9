/* Threads on different machines take turns to write a model. Each opens and closes the file, as NFS asks. */
#include "common.h"
#include <omp.h>

static void step(const char *name, const char *cue) { fprintf(stderr, "at %s\n", name); await(cue); }

static void save(int thread, const char *text) {
#pragma omp parallel num_threads(3)
    if (omp_get_thread_num() == thread) {
        FILE *file = fopen("model", "w");
        NEED(file && fputs(text, file) >= 0 && !fclose(file));
    }
}

int main(void) {
    save(2, "coarse");
    save(0, "a finer model");
    step("one", "../one");
    char text[99] = "";
    int file = open("model", O_RDONLY);
    NEED(read(file, text, sizeof text - 1) >= 0 && !close(file));
    save(2, "the finest model");
    step("two", "../two");
    ANSWER(!strcmp(text, "a finer model"), "the second model is \"%s\"", text);
}
