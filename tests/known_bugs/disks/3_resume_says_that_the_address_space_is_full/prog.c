/* Counts its runs in a region of one page. */
#include "common.h"

int main(void) {
    long *runs = lockclock_region("runs", sizeof *runs);
    ANSWER(runs, "run %ld", ++*runs);
}
