/* A thread runs the command that is its argument. */
#include "common.h"

static void *run(void *command) {
    NEED(!system(command));
    return NULL;
}

int main(int argc, char **argv) {
    puts("first"), fflush(stdout);
    join(spawn(run, (long)argv[1]));
}
