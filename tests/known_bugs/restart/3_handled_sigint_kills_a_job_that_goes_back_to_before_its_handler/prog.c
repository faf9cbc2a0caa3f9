#include "gate.h"

static void note(int number) { (void)!write(2, "signalled\n", 10); }

int main(void) {
    sleep(1);
    signal(SIGINT, note);
    gate("one");
    puts("done");
}
