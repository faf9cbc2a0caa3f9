#include <stdio.h>

int main(void) {
    int count;
    printf("How many? "), fflush(stdout);
    return scanf("%d", &count) == 1 ? printf("got %d\n", count) < 0 : 3;
}
