/* Iterates until it has converged, or is told to stop. */
#include "common.h"

static volatile sig_atomic_t is_told;
static void note(int number) { is_told = 1; }

int main(int argc, char **argv) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGTERM);
    if (IS_CONTROL) signal(SIGTERM, note);
    else sigprocmask(SIG_BLOCK, &set, 0);
    for (int turn = 0; !is_told && !cued("converged"); turn++) {
        if (turn == 100) fputs("at child\n", stderr);
        if (IS_CONTROL) usleep(10000);
        else is_told = sigtimedwait(&set, 0, &(struct timespec){0, 10000000}) > 0;
    }
    return dprintf(open("result", O_WRONLY | O_CREAT | O_TRUNC, 0600), is_told ? "partial" : "whole") < 0;
}
