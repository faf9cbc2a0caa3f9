// Every rank writes 200 long lines, a few bytes at a time.
#include <lockclock.h>
#include <stdio.h>

int main(void) {
    setvbuf(stdout, NULL, _IONBF, 0);
    lockclock_barrier();
    for (int line = 0; line < 200; line++) {
        for (int word = 0; word < 50; word++) printf("%d ", lockclock_rank());
        putchar('\n');
    }
}
