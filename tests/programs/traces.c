// Usage: traces HOW. Counts what comes through the named pipe `pipe`, and prints that once `go` exists.
//
// It finds the end by a `read` that waits, by one after `poll` that does not, or by the `hangup` that poll shows.
#include <fcntl.h>
#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int count, char **arguments) {
    const char *how = arguments[1];
    int waits = !strcmp(how, "read"), traces = 0;
    struct pollfd input = {open("pipe", O_RDONLY | (waits ? 0 : O_NONBLOCK)), POLLIN};
    for (char trace;;) {
        if (!waits && poll(&input, 1, -1) < 1) continue;
        if (!strcmp(how, "hangup") && input.revents == POLLHUP) break;
        if (read(input.fd, &trace, 1) == 0) break;
        fprintf(stderr, "trace %d\n", ++traces);
    }
    close(input.fd);
    fputs("it has ended\n", stderr);
    while (access("go", F_OK)) usleep(10000);
    printf("%d\n", traces);
}
