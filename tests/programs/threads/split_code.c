/* A file that has code on both sides of its variables, once the linker has been told where to put `.hot`. With -DLIBRARY it is a library. */
#include "common.h"

long fill(long row), total(void);

#ifdef LIBRARY
static long table[TEAM][4096];
static _Atomic long calls;

__attribute__((section(".hot"))) long fill(long row) {
    for (int i = 0; i < 4096; i++) table[row][i] += i;
    return calls++;
}

long total(void) {
    long sum = calls++;
    for (int row = 0; row < TEAM; row++) sum += table[row][4095];
    return sum;
}
#else
static _Atomic long turns;

__attribute__((section(".hot"))) static void *work(void *row) {
    turns += fill((long)row);
    return NULL;
}

int main(void) {
    team(work);
    printf("%ld %ld\n", total(), turns++);
}
#endif
