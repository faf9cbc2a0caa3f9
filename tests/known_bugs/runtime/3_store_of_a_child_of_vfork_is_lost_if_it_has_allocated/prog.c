/* A child of `vfork` tells its parent why its `exec` has failed. */
#include "common.h"
#include <sys/wait.h>

static void *start(void *unused) {
    volatile int error = 0;
    int child = vfork();
    if (!child) {
        char *name = control ? "./missing" : strdup("./missing");
        execl(name, name, NULL);
        error = errno;
        _exit(127);
    }
    waitpid(child, 0, 0);
    ANSWER(error == ENOENT, "the parent finds error %d", error);
    return 0;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    join(spawn(start, 0));
}
