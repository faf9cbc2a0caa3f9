/* Has no handler. Its thread takes any signal, while main has ended, or has blocked them all. */
#include "common.h"

static void *work(void *unused) {
    sigset_t none;
    sigemptyset(&none);
    pthread_sigmask(SIG_SETMASK, &none, NULL);
    sleep(1);
    fputs("at work\n", stderr);
    for (;;) sleep(1);
}

int main(int argc, char **argv) {
    sigset_t all;
    sigfillset(&all);
    if (!strcmp(argv[1], "blocks")) pthread_sigmask(SIG_BLOCK, &all, NULL);
    pthread_t thread = spawn(work, 0);
    if (!strcmp(argv[1], "exits")) pthread_exit(NULL);
    join(thread);
}
