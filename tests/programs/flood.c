/* Every rank publishes some megabytes at once, and then checks its neighbour's. */
#include <lockclock.h>
#include <stdio.h>
#include <string.h>

enum { SHARE = 2 << 20 };

int main(void) {
    size_t rank = lockclock_rank(), ranks = lockclock_ranks(), next = (rank + 1) % ranks;
    unsigned char *bytes = lockclock_region("flood", ranks * SHARE);
    memset(bytes + rank * SHARE, rank + 1, SHARE);
    if (lockclock_barrier()) return 1;
    for (size_t at = 0; at < SHARE; at++)
        if (bytes[next * SHARE + at] != next + 1) return 2;
    if (lockclock_barrier()) return 1;
    if (rank == 0) puts("all are here");
    return 0;
}
