/* Answers SIGHUP by tidying up, which takes a while, and failing. */
#include "gate.h"

static volatile sig_atomic_t asked;
static void ask(int number) { asked = number; }

int main(void) {
    signal(SIGHUP, ask);
    fputs("at one\n", stderr);
    while (!asked && access("one", F_OK)) usleep(10000);
    if (asked) {
        gate("tidying");
        return 85;
    }
    puts("done");
}
