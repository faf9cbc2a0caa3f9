/* Writes a snapshot when it is asked to, and goes on. Much later it fails, for want of a folder. */
#include "gate.h"

static volatile sig_atomic_t asked;
static void ask(int number) { asked = number; }

int main(void) {
    signal(SIGUSR1, ask);
    fputs("at one\n", stderr);
    while (!asked && access("ask", F_OK) && access("two", F_OK)) usleep(10000);
    if (asked || !access("ask", F_OK)) {
        FILE *snapshot = fopen("snapshot", "w");
        if (fputs("field\n", snapshot) < 0 || fclose(snapshot)) return 3;
    }
    puts("step 1");
    fflush(stdout);
    gate("two");
    if (!fopen("results/image", "w")) return 1;
    puts("step 2");
}
