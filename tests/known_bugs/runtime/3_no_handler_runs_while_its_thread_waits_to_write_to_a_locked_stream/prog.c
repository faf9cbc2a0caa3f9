/* One thread waits for a line of a stream, and a second writes to that, with a timeout. In the control it is the only one. */
#include "common.h"
#include <sys/socket.h>

static FILE *lines;

static void time_out(int signal) { write(1, "RIGHT the timeout has come\n", 27), _exit(0); }

static void *take(void *has_timeout) {
    if (has_timeout) alarm(1), fputs("line\n", lines), pause();
    return fgets((char[80]){0}, 80, lines);
}

int main(int argc, char **argv) {
    int ends[2];
    NEED(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends) && (lines = fdopen(ends[0], "r+")) && signal(SIGALRM, time_out) != SIG_ERR);
    if (!IS_CONTROL) spawn(take, 0), usleep(700000);
    join(spawn(take, 1));
}
