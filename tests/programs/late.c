// Each rank says that it is ready, and waits for a file called "go". Then the last prints a result, and exits with
// the argument.
#include <lockclock.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    lockclock_barrier();
    fprintf(stderr, "rank %d is ready\n", lockclock_rank());
    while (access("go", F_OK) != 0) usleep(10000);
    if (lockclock_rank() != lockclock_ranks() - 1) return 0;
    puts("the result");
    return argc > 1 ? atoi(argv[1]) : 0;
}
