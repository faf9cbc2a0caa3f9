/* Ranks that end while they wait. */
#include "check.h"
#include <signal.h>

static void quit(int signal) { _exit(write(1, "ok\n", 3) != 3); }

/* Rank 0 is sent SIGALRM once it waits. Rank 2 comes last, once the file `go` is there. */
static void one_exits_at_the_barrier(void) {
    int *result = region("result", sizeof *result);
    signal(SIGALRM, quit);
    while (rank > 0 && lockclock_alive(0)) usleep(1000);
    while (rank == 2 && access("go", F_OK)) usleep(1000);
    if (rank == 2) *result = 42;
    BARRIER();
    EQUAL(*result, 42);
}

MAIN(CASE(one_exits_at_the_barrier))
