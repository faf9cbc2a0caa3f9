// Rank 1 crashes in the middle of a line: by abort, or by a fault if there is an argument.
#include <lockclock.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char **arguments) {
    if (lockclock_rank() == 1 && write(1, "began\nstep 7 of 9", 17) == 17) {
        if (count > 1) *(volatile char *)arguments[count] = 0;
        abort();
    }
    lockclock_barrier();
}
