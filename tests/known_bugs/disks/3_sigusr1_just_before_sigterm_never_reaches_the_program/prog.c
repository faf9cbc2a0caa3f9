#include "gate.h"

static volatile sig_atomic_t count;

static void note(int number) { count++; }

int main(void) {
    signal(SIGUSR1, note);
    gate("one");
    printf("%d\n", count);
}
