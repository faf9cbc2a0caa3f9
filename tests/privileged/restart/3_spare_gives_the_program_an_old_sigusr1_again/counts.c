/* Counts SIGUSR1 until a gate opens. */
#include "gate.h"

static volatile sig_atomic_t count;

static void handle(int number) {
    count++;
    if (write(2, "handled\n", 8) < 0) _exit(3);
}

int main(void) {
    signal(SIGUSR1, handle);
    gate("end");
    printf("%d signals\n", count);
    return 0;
}
