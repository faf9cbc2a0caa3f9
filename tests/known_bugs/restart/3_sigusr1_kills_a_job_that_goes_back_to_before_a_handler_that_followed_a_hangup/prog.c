#include "gate.h"

static void note(int number) { (void)!write(2, number == SIGHUP ? "had HUP\n" : "had USR\n", 8); }

int main(void) {
    signal(SIGHUP, note);
    gate("one");
    for (int step = 0; step < 30; step++) usleep(100000);
    signal(SIGUSR1, note);
    gate("two");
    puts("done");
}
