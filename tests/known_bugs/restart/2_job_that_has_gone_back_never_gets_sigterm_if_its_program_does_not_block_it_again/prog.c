/* Saves its state, with signals blocked, if a step has taken long. */
#include "gate.h"
#include <time.h>

int main(void) {
    time_t begun = time(NULL);
    gate("one");
    if (time(NULL) - begun >= 4) {
        sigset_t all, before;
        sigfillset(&all);
        sigprocmask(SIG_BLOCK, &all, &before);
        sleep(1);
        sigprocmask(SIG_SETMASK, &before, NULL);
    }
    gate("two");
    sleep(5);
    puts("done");
}
