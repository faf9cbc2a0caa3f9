/* Answers SIGINT by replacing its status file and failing. */
#include "gate.h"

static volatile sig_atomic_t asked;
static void ask(int number) { asked = number; }

static void report(const char *text) {
    FILE *draft = fopen("draft", "w");
    if (fputs(text, draft) < 0 || fclose(draft) || rename("draft", "status")) exit(3);
}

int main(void) {
    signal(SIGINT, ask);
    report("running\n");
    fputs("at one\n", stderr);
    while (!asked && access("one", F_OK)) usleep(10000);
    if (asked) {
        gate("tidying");
        /* This only keeps a checkpoint from coming before the fault. */
        int ends[2];
        if (pipe(ends)) return 3;
        report("interrupted\n");
        gate("replaced");
        return 85;
    }
    puts("done");
}
