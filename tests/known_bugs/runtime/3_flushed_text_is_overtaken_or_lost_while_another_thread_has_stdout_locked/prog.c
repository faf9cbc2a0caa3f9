/* A thread prints a row within flockfile, and stores to an atomic there. Meanwhile main prints a line and flushes it. Then it runs a
 * command, or hides a library's chatter for a while. In the control the store comes after funlockfile. */
#include "common.h"

static _Atomic int column;

static void *print_row(void *unused) {
    flockfile(stdout);
    printf("row ");
    if (!control) column = 1;
    for (int turn = 0; turn < 300 && !cued("passed"); turn++) usleep(10000);
    puts("end");
    fflush(stdout);
    funlockfile(stdout);
    column = 2;
    return unused;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    pthread_t printer = spawn(print_row, 0);
    while (!column) usleep(1000);
    puts("first");
    NEED(!fflush(stdout));
    if (!strcmp(argv[2], "command")) {
        NEED(!system("echo second"));
        cue("passed"), join(printer);
    } else {
        int saved = dup(1);
        dup2(open("/dev/null", O_WRONLY), 1);
        cue("passed"), join(printer);
        dup2(saved, 1);
        puts("second");
    }
}
