// Takes the steps in the file `steps`, one to a line. `ID` in the environment is its first process id, if a step asks for that.
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

static sem_t signalled;

static void note(int signal) { sem_post(&signalled); }

static void show(const char *name) {
    char text[99] = "";
    FILE *file = fopen(name, "r");
    assert(file && fread(text, 1, sizeof text - 1, file) && !fclose(file));
    fputs(text, stdout), fflush(stdout);
}

static void *run(void *command) {
    assert(!system(command));
    return NULL;
}

// As Python's subprocess.run(command, stdout=open("result", "w")) does.
static void run_into_result(const char *command) {
    int file = open("result", O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644), status;
    if (!fork()) dup2(file, 1), execlp("sh", "sh", "-c", command, NULL), _exit(1);
    assert(wait(&status) > 0 && !status && !close(file));
}

static void write_result(const char *mode, const char *line) {
    FILE *file = fopen("result", mode);
    assert(file && fprintf(file, "%s\n", line) > 0 && !fclose(file));
}

static void take(const char *step, char *rest) {
    pthread_t thread;
    char id[16];
    int status;
    if (!strcmp(step, "run")) run(rest);
    else if (!strcmp(step, "thread")) assert(!pthread_create(&thread, NULL, run, rest) && !pthread_join(thread, NULL));
    else if (!strcmp(step, "keep")) assert(!rename("result", rest));
    else if (!strcmp(step, "show")) show(rest);
    else if (!strcmp(step, "remove")) assert(!unlink(rest));
    else if (!strcmp(step, "mkdir")) assert(!mkdir(rest, 0777));
    else if (!strcmp(step, "id")) sprintf(id, "%d", getpid()), setenv("ID", id, 1);
    else if (!strcmp(step, "signal")) while (sem_wait(&signalled)) {}
    else if (!strcmp(step, "unless")) assert(!access(rest, F_OK) || !system("echo half > made; echo at one >&2; until [ -e one ]; do sleep 0.02; done; echo whole > made"));
    else if (!strcmp(step, "into")) run_into_result(rest);
    else if (!strcmp(step, "write")) write_result("w", rest);
    else if (!strcmp(step, "add")) write_result("a", rest);
    else if (!strcmp(step, "renew")) {
        // As `make` does, for a table from the start of 1970.
        struct stat table;
        assert(!stat("table", &table));
        if (!table.st_mtime) run(rest);
    } else if (!strcmp(step, "fork")) {
        // Its child runs no other program.
        if (!fork()) show(rest), _exit(0);
        assert(wait(&status) > 0 && !status);
    } else {
        assert(!strcmp(step, "at"));
        fprintf(stderr, "at %s\n", rest);
        while (access(rest, F_OK)) usleep(10000);
    }
}

int main(void) {
    static char steps[4096];
    FILE *file = fopen("steps", "r");
    assert(fread(steps, 1, sizeof steps - 1, file) && !fclose(file));
    sem_init(&signalled, 0, 0), signal(SIGUSR1, note);
    for (char *lines = steps, *line; (line = strsep(&lines, "\n"));) {
        char *step = strsep(&line, " ");
        take(step, line);
    }
}
