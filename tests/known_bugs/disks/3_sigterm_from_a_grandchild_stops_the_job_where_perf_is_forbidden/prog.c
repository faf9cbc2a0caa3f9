/* A watchdog script sends the program SIGTERM, twenty times over. */
#include "common.h"
static sig_atomic_t heard;
static void hear(int signal) { __atomic_add_fetch(&heard, 1, __ATOMIC_SEQ_CST); }
int main(int argc, char **argv) {
    sigset_t term, usual;
    sigemptyset(&term), sigaddset(&term, SIGTERM), signal(SIGTERM, hear);
    for (int round = 0; round < 20; round++) {
        sigprocmask(SIG_BLOCK, &term, &usual);
        NEED(!system(IS_CONTROL ? "kill $PPID" : "sh -c \"kill $PPID\"; true"));
        sigprocmask(SIG_SETMASK, &usual, NULL);
        while (__atomic_load_n(&heard, __ATOMIC_SEQ_CST) == round) usleep(1000);
    }
    ANSWER(heard == 20, "the handler ran %d times", heard);
}
