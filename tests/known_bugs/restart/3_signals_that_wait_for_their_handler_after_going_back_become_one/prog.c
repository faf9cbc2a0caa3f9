/* Counts the times that it has had SIGUSR1. */
#include "gate.h"

static volatile sig_atomic_t count;
static void note(int number) { count += write(2, "noted\n", 6) > 0; }

int main(void) {
    sleep(1); /* It reads its input. */
    signal(SIGUSR1, note);
    gate("one");
    printf("%d\n", count);
}
