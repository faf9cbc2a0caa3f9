#include "common.h"

static void *clean_up(void *is_its_task) {
    await("go");
    return (void *)(long)(is_its_task && rmdir("scratch"));
}

/* The second thread runs on the second machine. */
int main(void) {
    NEED(!mkdir("scratch", 0700));
    pthread_t first = spawn(clean_up, 0), second = spawn(clean_up, 1);
    puts("made"), fflush(stdout);
    long failures = join(first) + join(second);
    ANSWER(!failures, "%ld removals failed", failures);
}
