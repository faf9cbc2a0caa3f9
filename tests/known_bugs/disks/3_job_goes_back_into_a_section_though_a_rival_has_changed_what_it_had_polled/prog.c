/* Makes sure under a lock that a shot is not done, and then does it. */
#include "common.h"
#include <sys/file.h>

int main(int argc, char **argv) {
    NEED(!flock(open("lock", O_RDWR | O_CREAT, 0600), LOCK_EX));
    for (int look = 0; look < 8; look++) NEED(access("shot.done", F_OK) && !usleep(1000));
    fputs("at end\n", stderr);
    while (access("/proc/self/cwd/end.cue", F_OK)) usleep(5000);
    int is_first = !mkdir("shot.done", 0700);
    ANSWER(is_first, "the shot was done %s", is_first ? "once" : "twice");
}
