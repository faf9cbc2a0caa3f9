/* A thread runs a script, while `main` has descriptor 9 open. */
#include "common.h"
#include <sys/wait.h>

static char **words;

static void *run(void *unused) {
    if (!strcmp(words[1], "system")) return (void *)(long)system(words[2]);
    int status, child = fork();
    if (!child) _exit(execl("/bin/sh", "sh", "-c", words[2], NULL));
    NEED(waitpid(child, &status, 0) == child);
    return (void *)(long)status;
}

static void *fill_first_machine(void *unused) { await("end"); return 0; }

int main(int argc, char **argv) {
    words = argv;
    NEED(dup2(creat("mains", 0600), 9) == 9);
    pthread_t first = spawn(fill_first_machine, 0);
    long status = join(spawn(run, 0));
    cue("end"); join(first);
    ANSWER(!status, "the script has ended with %ld", status >> 8);
}
