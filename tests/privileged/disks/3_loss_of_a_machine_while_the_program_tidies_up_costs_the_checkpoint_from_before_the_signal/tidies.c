/* Takes 400 steps of 30 ms. After SIGINT it tidies up for 250 such turns instead, and fails. */
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t is_interrupted;

static void note(int signal) { is_interrupted = 1; }

int main(void) {
    signal(SIGINT, note);
    for (int step = 0; step < 400 && !is_interrupted; step++) {
        printf("step %d\n", step), fflush(stdout);
        usleep(30000);
    }
    for (int turn = 0; turn < 250 && is_interrupted; turn++) {
        printf("tidying %d\n", turn), fflush(stdout);
        usleep(30000);
    }
    return is_interrupted ? 9 : 0;
}
