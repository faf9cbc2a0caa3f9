#include <spawn.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>

extern char **environ;

int main(void) {
    pid_t child;
    int error = posix_spawnp(&child, "mesher", NULL, NULL, (char *[]){"mesher", NULL}, environ);
    if (!error) waitpid(child, NULL, 0);
    printf("%s posix_spawnp says: %s\n", error ? "WRONG" : "RIGHT", strerror(error));
}
