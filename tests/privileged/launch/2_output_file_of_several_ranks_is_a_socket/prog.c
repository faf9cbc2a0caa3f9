/* Rank 0 prints a header and three samples. If its output is a file, it then fills their number in. */
#include "common.h"

int main(void) {
    struct stat about;
    if (lockclock_rank() != 0) return 0;
    printf("n=0\n1 2 3\n");
    NEED(!fstat(1, &about));
    if (S_ISREG(about.st_mode)) rewind(stdout), printf("n=3\n");
}
