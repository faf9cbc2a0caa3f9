/* Counts its numbers in one pass, and adds them up in a second. */
#include "common.h"

int main(void) {
    int *sum = lockclock_region("sum", sizeof *sum), count = 0, number;
    long start = ftell(stdin);
    while (scanf("%d", &number) == 1) count++;
    fseek(stdin, start, SEEK_SET);
    while (scanf("%d", &number) == 1) *sum += number;
    if (lockclock_rank() == 0) printf("%d numbers make %d", count, *sum);
}
