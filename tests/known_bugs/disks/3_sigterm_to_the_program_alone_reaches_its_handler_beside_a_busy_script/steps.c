/* Does its steps, and ends early but in good order at SIGTERM. After the first third it reports to a child. */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile sig_atomic_t stop;
static void on_term(int signal) { stop = 1; }

int main(int count, char **words) {
    sigset_t term;
    sigemptyset(&term);
    if (count > 1) sigaddset(&term, SIGTERM);
    signal(SIGTERM, on_term);
    FILE *log = 0;
    int step = 0;
    for (; step < 100 && !stop; step++) {
        if (step == 40) log = popen("(while [ ! -e over ]; do sleep 0.01; done) & cat > /dev/null; : > over; wait; rm over", "w"), fprintf(stderr, "logging\n");
        sigprocmask(SIG_BLOCK, &term, 0);
        usleep(100000); /* stands for a step, which must not be disturbed */
        sigprocmask(SIG_UNBLOCK, &term, 0);
    }
    if (log) pclose(log);
    printf("%d steps\n", step);
    return 0;
}
