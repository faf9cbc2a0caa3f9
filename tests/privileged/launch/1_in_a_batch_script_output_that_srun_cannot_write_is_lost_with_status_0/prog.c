/* The last rank prints the result, and fails if it cannot. */
#include <stdio.h>

int lockclock_rank(void);
int lockclock_ranks(void);

int main(void) {
    if (lockclock_rank() == lockclock_ranks() - 1 && (puts("the result") < 0 || fflush(stdout) != 0)) {
        perror("standard output");
        return 1;
    }
    return 0;
}
