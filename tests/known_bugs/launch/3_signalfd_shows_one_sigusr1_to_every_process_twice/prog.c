/* Counts the SIGUSR1 that a signalfd shows, until it has been quiet for three seconds after the first. */
#include "common.h"
#include <poll.h>
#include <sys/signalfd.h>

int main(void) {
    sigset_t set;
    struct signalfd_siginfo info;
    int count = 0;
    sigemptyset(&set), sigaddset(&set, SIGUSR1), sigprocmask(SIG_BLOCK, &set, NULL);
    struct pollfd signals = {signalfd(-1, &set, 0), POLLIN};
    FILE *file = fopen("pid", "w");
    fprintf(file, "%d\n", getpid()), fclose(file);
    cue("ready");
    do {
        NEED(read(signals.fd, &info, sizeof info) == sizeof info);
        count++, cue("warned");
    } while (poll(&signals, 1, 3000) > 0);
    ANSWER(count == 1, "it has seen %d", count);
}
