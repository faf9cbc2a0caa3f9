/* A command of the program's tells it by SIGTERM that its time is up. In the control that command lives a little longer. */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile sig_atomic_t is_told;

static void note(int number) { is_told = 1; }

int main(int count, char **words) {
    signal(SIGTERM, note);
    system(count > 1 ? "kill $PPID; sleep 1" : "kill $PPID");
    for (int turn = 0; turn < 300 && !is_told; turn++) usleep(10000);
    printf("told %d\n", is_told);
}
