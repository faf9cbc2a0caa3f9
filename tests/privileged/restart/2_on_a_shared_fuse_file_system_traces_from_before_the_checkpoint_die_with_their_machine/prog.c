/* The output is zeroes. A thread on another machine opens it and writes its trace. It closes the file after a long computation. */
#include "common.h"
#include <omp.h>

int main(int argc, char **argv) {
    char text[9] = "";
#pragma omp parallel num_threads(3)
    if (omp_get_thread_num() == 2) {
        int own = open("image", O_RDWR);
        NEED(pwrite(own, "trace", 5, 0) == 5);
        if (IS_CONTROL) NEED(!fsync(own));
        fprintf(stderr, "at one\n"), await("../one");
        NEED(!fsync(own) && !close(own));
    }
    NEED(read(open("image", O_RDONLY), text, 8) == 8);
    ANSWER(!strcmp(text, "trace000"), "the image has \"%s\"", text);
}
