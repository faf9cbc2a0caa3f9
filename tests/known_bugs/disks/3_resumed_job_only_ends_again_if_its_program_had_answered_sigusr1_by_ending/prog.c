#include "gate.h"

static volatile sig_atomic_t is_warned;

static void note(int number) { is_warned = number; }

int main(void) {
    signal(SIGUSR1, note);
    signal(SIGINT, note);
    fputs("at work\n", stderr);
    while (!is_warned && access("enough", F_OK)) usleep(10000);
    if (!is_warned) return puts("all shots are done") < 0;
    gate("tidied");
    return 85;
}
