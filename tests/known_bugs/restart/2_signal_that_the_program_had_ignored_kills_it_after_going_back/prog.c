/* Lets no hangup interrupt one phase of its work. */
#include "gate.h"

int main(void) {
    sighandler_t before = signal(SIGHUP, SIG_IGN);
    gate("one");
    sleep(2);
    signal(SIGHUP, before);
    gate("two");
    sleep(2);
    puts("done");
}
