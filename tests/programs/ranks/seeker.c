/* Ranks that use the offsets of their standard output, in the way that the argument names. */
#define _GNU_SOURCE
#include <assert.h>
#include <lockclock.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define IN_TURN(who, ...) ({ if (rank == who) { __VA_ARGS__; fflush(stdout); } lockclock_barrier(); })

int main(int count, char **arguments) {
    const char *way = arguments[1];
    int rank = lockclock_rank();
    struct stat about;
    if (!strcmp(way, "header")) {
        fpos_t place;
        IN_TURN(0, printf("n="), assert(!fgetpos(stdout, &place)), puts("??"));
        IN_TURN(1, puts("one"), assert(!fsync(1)), printf("tw"));
        IN_TURN(0, assert(!fstat(1, &about) && S_ISREG(about.st_mode) && ftell(stdout) == about.st_size));
        IN_TURN(0, fsetpos(stdout, &place), printf("%ld", about.st_size));
        IN_TURN(1, fseek(stdout, 0, SEEK_END), puts("o"), puts("too many"));
        IN_TURN(0, assert(pwrite(1, "B", 1, 0) == 1 && !ftruncate(1, 20) && lseek(1, 20, SEEK_SET) == 20));
    } else if (!strcmp(way, "ask")) {
        for (int row = 0; row < 500; row++) {
            printf("%0300d", rank), ftell(stdout), fstat(1, &about), puts("");
            if (row % 20 == 0) lockclock_barrier(), fseek(stdout, 0, row % 100 ? SEEK_CUR : SEEK_END);
        }
    } else if (!strcmp(way, "overtaken")) {
        IN_TURN(0, printf("??"));
        IN_TURN(1, puts("one"));
        IN_TURN(0, rewind(stdout), printf("XX"));
    } else {
        IN_TURN(0, puts("??"));
        IN_TURN(0, !strcmp(way, "rewind") ? rewind(stdout), printf("XX") : pwrite(1, "XX", 2, 0));
    }
}
