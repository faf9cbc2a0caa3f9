/* `main` counts the SIGUSR1 that a blocking signalfd shows, until "poll" or "select" has been quiet for a second since the file "sent" was made. */
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/select.h>
#include <sys/signalfd.h>
#include <unistd.h>

static int has_more(int file, const char *way) {
    fd_set set = {0};
    FD_SET(file, &set);
    if (!strcmp(way, "poll")) return poll(&(struct pollfd){file, POLLIN}, 1, 1000);
    return select(file + 1, &set, NULL, NULL, &(struct timeval){1});
}

int main(int count, char **arguments) {
    sigset_t set;
    struct signalfd_siginfo info;
    int warnings = 0;
    sigemptyset(&set), sigaddset(&set, SIGUSR1), sigprocmask(SIG_BLOCK, &set, NULL);
    int file = signalfd(-1, &set, 0);
    fprintf(stderr, "%d\n", getpid());
    for (int is_over = 0; !is_over;) {
        is_over = !access("sent", F_OK);
        while (has_more(file, arguments[1])) {
            if (read(file, &info, sizeof info) != sizeof info) return 1;
            warnings++, fputs("warned\n", stderr);
        }
    }
    printf("%d warnings\n", warnings);
}
