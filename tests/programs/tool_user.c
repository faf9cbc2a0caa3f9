// Gets a velocity from the file `model` with the help of children, in the way that its argument names, and waits at a gate.
#include <assert.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

extern char **environ;

static int read_model(void) {
    int velocity;
    FILE *model = fopen("model", "r");
    assert(fscanf(model, "%d", &velocity) == 1 && !fclose(model));
    return velocity;
}

int main(int argc, char **argv) {
    char *how = argv[1], *search[] = {"grep", "-q", "1500", "model", NULL};
    int velocity = 0, status;
    pid_t child;
    if (!strcmp(how, "delivered")) {
        assert(!system("echo at one >&2; until [ -e one ]; do sleep 0.02; done"));
        velocity = read_model();
        assert(!system("echo at two >&2; until [ -e two ]; do sleep 0.02; done"));
    } else if (!strcmp(how, "remade")) {
        assert(!system("echo 1500 > model"));
        velocity = read_model();
        assert(!system("echo 3000 > model"));
    } else if (!strcmp(how, "popen")) {
        FILE *model = popen("cat <model 2>> errors | tee copy", "r");
        assert(fscanf(model, "%d", &velocity) == 1 && !pclose(model));
    } else if (!strcmp(how, "told")) {
        // Each line of `commands` is run by `fork`, and the first finds the velocity.
        static char line[9000];
        FILE *commands = fopen("commands", "r");
        while (fgets(line, sizeof line, commands)) {
            if (!(child = fork())) _exit(execlp("sh", "sh", "-c", line, NULL));
            assert(waitpid(child, &status, 0) == child);
            velocity = velocity ?: status ? -1 : 1500;
        }
    } else {
        if (!strcmp(how, "system")) status = system("grep -q 1500 'model'");
        if (!strcmp(how, "spawn")) assert(!posix_spawnp(&child, "grep", NULL, NULL, search, environ));
        if (!strcmp(how, "fork") && !(child = fork())) search[3] = "../model", _exit(chdir("inner") || execvp("grep", search));
        assert(!strcmp(how, "system") || waitpid(child, &status, 0) == child);
        velocity = status ? 0 : 1500;
    }
    fputs("at one, and at the end\n", stderr);
    while (access("end", F_OK)) usleep(10000);
    printf("%d\n", velocity);
}
