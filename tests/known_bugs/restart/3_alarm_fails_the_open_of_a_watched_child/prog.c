/* Runs itself as a child, which opens a file again and again while a timer ticks. */
#include "common.h"
#include <sys/time.h>

static void tick(int number) {}

int main(int argc, char **argv) {
    if (argc > 1) {
        sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
        setitimer(ITIMER_REAL, &(struct itimerval){{0, 200}, {0, 200}}, 0);
        for (int turn = 0; turn < 200000; turn++)
            if (close(open("prog", O_RDONLY))) return 1;
        return 0;
    }
    int status = system("exec ./prog child");
    ANSWER(!status, "the child %s", status ? "could not open its file" : "has opened its file each time");
}
