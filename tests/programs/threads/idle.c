/* Creates the given number of threads, and all sleep until the job is killed. */
#include "common.h"

static void *rest(void *nothing) {
    for (;;) sleep(1);
    return nothing;
}

int main(int argc, char **argv) {
    CHECK(argc == 2);
    for (long left = atol(argv[1]); left > 0; left--) start(rest, NULL);
    rest(NULL);
}
