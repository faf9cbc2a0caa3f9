/* Appends a line to its log at each step, and outlives a signal. Later it fails, for want of a folder. */
#include "gate.h"

static volatile sig_atomic_t asked;
static void ask(int number) { asked = number; }

static void note(const char *line) {
    FILE *log = fopen("log", "a");
    if (fputs(line, log) < 0 || fclose(log)) exit(3);
}

int main(void) {
    signal(SIGUSR1, ask);
    note("1 0.5\n");
    fputs("at one\n", stderr);
    while (!asked && access("one", F_OK)) usleep(10000);
    note("2 0.25\n");
    gate("two");
    note("3 0.12500\n");
    gate("three");
    return !fopen("results/image", "w");
}
