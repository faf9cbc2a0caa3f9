/* Counts its SIGUSR1s, and says how many it has had every 20 ms. */
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t count;

static void note(int signal) { count++; }

int main(void) {
    signal(SIGUSR1, note);
    for (;;) {
        fprintf(stderr, "has %d\n", count);
        usleep(20000);
    }
}
