/* Prints 100 KB a second until it is killed. */
#include "gate.h"

int main(void) {
    for (int step = 0;; step++) {
        printf("%4999d\n", step);
        usleep(50000);
    }
}
