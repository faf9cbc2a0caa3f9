/* A thread blocks SIGALRM for good and sets an alarm. Its handler is to run in `main`, which reads. In the control `main` sets it. */
#include "common.h"

static int ends[2];

static void tell(int signal) { write(ends[1], "x", 1); }

static void *work(void *sets_alarm) {
    sigset_t all;
    sigfillset(&all), pthread_sigmask(SIG_BLOCK, &all, 0);
    if (sets_alarm) alarm(1);
    for (;;) pause();
}

int main(int argc, char **argv) {
    char byte;
    pipe(ends), signal(SIGALRM, tell);
    spawn(work, IS_CONTROL ? 0 : "");
    if (IS_CONTROL) alarm(1);
    ANSWER(read(ends[0], &byte, 1) == 1, "main was told");
}
