/* A solver looks up from its search after every 0.2 s of processor time. A thread does the work, for 3 s at most. */
#include "common.h"
#include <sys/time.h>
static volatile sig_atomic_t is_over;
static void expire(int signal) { is_over = 1; }
static void *search(void *unused) {
    for (double end = now() + 3; !is_over && now() < end;) compute(5);
    return 0;
}
int main(int argc, char **argv) {
    signal(SIGPROF, expire);
    setitimer(ITIMER_PROF, &(struct itimerval){{0, 200000}, {0, 200000}}, 0);
    if (IS_CONTROL) search(0);
    else join(spawn(search, 0));
    ANSWER(is_over, "the limit %s", is_over ? "was reached" : "was not reached in 3 s of computing");
}
