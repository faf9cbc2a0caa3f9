#include "common.h"

/* It has a shell look for it by its id, which goes there through a pipe. */
int main(void) {
    int id = getpid();
    puts("asked"), fflush(stdout), await("go");
    FILE *shell = popen("sh", "w");
    fprintf(shell, "kill -0 %d\n", id);
    int status = pclose(shell);
    ANSWER(!status, "the shell %s process %d", status ? "does not find" : "finds", id);
}
