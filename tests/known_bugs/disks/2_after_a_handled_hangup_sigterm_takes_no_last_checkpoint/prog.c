#include "gate.h"

static void note(int number) { (void)!write(2, "signalled\n", 10); }

int main(void) {
    signal(SIGHUP, note);
    gate("one");
}
