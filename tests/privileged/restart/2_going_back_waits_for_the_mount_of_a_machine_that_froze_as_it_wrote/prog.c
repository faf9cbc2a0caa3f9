/* A thread on another machine rewrites a model in place without a pause, so that its machine is frozen amid its writes. */
#include "common.h"
#include <omp.h>

static void step(const char *name, const char *cue) { fprintf(stderr, "at %s\n", name); await(cue); }

int main(int argc, char **argv) {
    char text[8] = "";
    int file = open("model", O_CREAT | O_TRUNC | O_WRONLY, 0600);
    NEED(write(file, "model 0", 7) == 7 && !close(file));
#pragma omp parallel num_threads(3)
    if (omp_get_thread_num() == 2) {
        step("one", "../one");
        int own = open("model", O_RDWR);
        NEED(pwrite(own, "model 1", 7, 0) == 7);
        if (IS_CONTROL) NEED(!close(own));
        fprintf(stderr, "at two\n");
        while (!cued("../two")) NEED(IS_CONTROL || pwrite(own, "model 1", 7, 0) == 7);
        if (IS_CONTROL) own = open("model", O_RDWR);
        NEED(pwrite(own, "model 2", 7, 0) == 7 && !fsync(own) && !close(own));
    }
    step("three", "../three");
    NEED(read(open("model", O_RDONLY), text, 7) == 7);
    ANSWER(!strcmp(text, "model 2"), "the file has \"%s\"", text);
}
