#include "common.h"
#include <spawn.h>
#include <sys/wait.h>

extern char **environ;
int NAME(int);

static void *start_child(void *unused) {
    pid_t child;
    NEED(!posix_spawnp(&child, "sleep", NULL, NULL, (char *[]){"sleep", "0.5", NULL}, environ));
    return (void *)(long)child;
}

int main(void) {
    for (int turn = 0; turn < 4; turn++) {
        NEED(!NAME(dup(1)));
        pid_t child = join(spawn(start_child, 0));
        NEED(waitpid(child, NULL, 0) == child);
    }
    ANSWER(1, "all children have ended");
}
