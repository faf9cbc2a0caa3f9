/* A thread on the third machine makes a log, and locks it. */
#include "common.h"
#include <omp.h>

int main(int argc, char **argv) {
#pragma omp parallel num_threads(3)
    if (omp_get_thread_num() == 2) {
        int log = open("log", O_CREAT | O_WRONLY, 0600);
        NEED(write(log, "begun", 5) == 5 && (IS_CONTROL || !lockf(log, F_LOCK, 0)));
        fprintf(stderr, "at one\n");
        await("../one");
    }
    ANSWER(1, "the job has gone on");
}
