/* A thread prints a row within flockfile, and tells another to print meanwhile. Then main does. */
#include "common.h"
#include <stdatomic.h>

static atomic_int column;

static void *print_row(void *unused) {
    flockfile(stdout);
    for (int index = 1; index <= 20; index++) printf("%d ", index), column = index, usleep(2000);
    puts("end");
    funlockfile(stdout);
    return unused;
}

static void *interject(void *unused) {
    while (!column) usleep(100);
    puts("after"), fflush(stdout);
    return unused;
}

int main(void) {
    void *(*parts[])(void *) = {print_row, interject};
    for (int own = 0; own < 2; own++) {
        column = 0;
        pthread_t other = start(parts[!own], NULL), third = start(interject, NULL);
        parts[own](NULL), finish(other), finish(third);
    }
    /* What has been flushed meanwhile is neither overtaken by a child, nor lost when the output is redirected. */
    column = 0;
    pthread_t other = start(print_row, NULL);
    interject(NULL);
    CHECK(system("echo child") == 0 && dup2(2, 1) == 1);
    finish(other);
}
