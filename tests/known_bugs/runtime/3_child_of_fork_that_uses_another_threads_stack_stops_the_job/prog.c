/* One thread runs a command that lies on its sibling's stack. */
#include "common.h"
#include <sys/wait.h>

static pthread_barrier_t both;
static char *command;

static void *ask(void *unused) {
    char text[] = "exit 7";
    command = text;
    pthread_barrier_wait(&both);
    pthread_barrier_wait(&both);
    return 0;
}

static void *serve(void *unused) {
    pthread_barrier_wait(&both);
    if (control) NEED(command[0]);
    int status, child = fork();
    if (!child) _exit(execl("/bin/sh", "sh", "-c", command, NULL));
    NEED(waitpid(child, &status, 0) == child);
    ANSWER(status == 7 << 8, "the child's status is %#x", status);
    pthread_barrier_wait(&both);
    return 0;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    pthread_barrier_init(&both, 0, 2);
    pthread_t asker = spawn(ask, 0);
    join(spawn(serve, 0));
    join(asker);
}
