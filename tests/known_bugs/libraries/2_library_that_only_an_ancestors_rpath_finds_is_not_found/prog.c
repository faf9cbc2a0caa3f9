#include <stdio.h>

int solve(void);

int main(void) {
    int order = solve();
    printf("%s the solver has used the kernel of order %d\n", order == 8 ? "RIGHT" : "WRONG", order);
}
