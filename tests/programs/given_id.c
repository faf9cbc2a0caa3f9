// It asks for its process id, waits at a gate, and then gives the id to a child in the way that its argument names.
#define _GNU_SOURCE
#include <assert.h>
#include <semaphore.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static sem_t signalled;

static void note(int signal) { sem_post(&signalled); }

int main(int argc, char **argv) {
    char id[16], text[80], *words[] = {"sh", "-c", "touch ran; kill -USR1 $0", id, NULL};
    pid_t child;
    sprintf(id, "%d", getpid());
    sem_init(&signalled, 0, 0);
    signal(SIGUSR1, note);
    FILE *file = fopen("job.pid", "w");
    assert(fprintf(file, "%s\n", id) > 0 && fclose(file) == 0);
    fputs("at one\n", stderr);
    while (access("one", F_OK) != 0) usleep(10000);
    if (!strcmp(argv[1], "proc")) {
        sprintf(text, "touch ran; test -e /proc/%s/status && kill -USR1 $PPID", id);
        assert(pclose(popen(text, "r")) == 0);
    } else if (!strcmp(argv[1], "file")) {
        assert(system("touch ran; kill -USR1 $(cat job.pid)") == 0);
    } else if (!strcmp(argv[1], "variable")) {
        assert(setenv("JOB", id, 1) == 0 && system("touch ran; kill -USR1 $JOB") == 0);
    } else if (!strcmp(argv[1], "spawn")) {
        assert(posix_spawnp(&child, "sh", NULL, NULL, words, environ) == 0);
    } else if (!strcmp(argv[1], "fork")) {
        if (fork() == 0) _exit(execvp("sh", words));
    } else {
        sprintf(text, "touch ran out.%s; kill -USR1 $PPID", id);
        assert(system(text) == 0);
    }
    while (sem_wait(&signalled) != 0) {}
    wait(NULL);
    puts("right");
}
