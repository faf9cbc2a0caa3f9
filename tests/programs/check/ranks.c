// Every rank writes its own byte of a region, and all write the first.
#include <lockclock.h>

int main(void) {
    volatile char *bytes = lockclock_region("bytes", 64);  // allocates
    for (int pass = 0; pass < 5; pass++) {
        lockclock_barrier();
        bytes[1 + lockclock_rank()] = pass;
        bytes[0] = 8 * pass + lockclock_rank();  // races
    }
    return lockclock_barrier();
}
