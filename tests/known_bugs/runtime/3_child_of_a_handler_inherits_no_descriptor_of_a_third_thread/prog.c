/* A signal's handler starts a child, which writes to a file that a thread has opened. */
#include "common.h"
#include <sys/wait.h>

static pthread_barrier_t both;
static char command[64];

static void *keep_log(void *unused) {
    sprintf(command, "echo note >&%d", creat("log", 0600));
    pthread_barrier_wait(&both);
    pthread_barrier_wait(&both);
    return 0;
}

static void note(int unused) {
    int child = fork();
    if (!child) _exit(execl("/bin/bash", "bash", "-c", command, NULL));
    waitpid(child, 0, 0);
}

int main(int argc, char **argv) {
    pthread_barrier_init(&both, 0, 2);
    signal(SIGUSR1, note);
    pthread_t keeper = spawn(keep_log, 0);
    pthread_barrier_wait(&both);
    IS_CONTROL ? note(0) : (void)raise(SIGUSR1);
    pthread_barrier_wait(&both);
    join(keeper);
    struct stat log;
    NEED(!stat("log", &log));
    ANSWER(log.st_size == 5, "the log has %ld of 5 bytes", log.st_size);
}
