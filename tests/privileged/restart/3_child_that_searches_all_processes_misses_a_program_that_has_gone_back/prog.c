#include "common.h"

int main(void) {
    FILE *file = fopen("job.pid", "w");
    NEED(fprintf(file, "%d\n", getpid()) > 0 && !fclose(file));
    fputs("at end\n", stderr);
    await("end");
    int status = system("ls /proc | grep -qxf job.pid");
    ANSWER(!status, "the child %s the program", status ? "does not find" : "finds");
}
