/* Does the shot that is next on its input. */
#include <stdio.h>

int main(void) {
    int shot;
    if (scanf("%d", &shot) == 1) printf("%d\n", shot);
}
