/* Signals' actions, as threads set and read them. The argument says how. */
#include "common.h"
#include <signal.h>
#include <sys/stat.h>
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"

static void note(int number) {}

static void await(const char *name) {
    while (rmdir(name)) usleep(1000);
}

static int restarts(void) {
    struct sigaction action;
    return sigaction(SIGALRM, NULL, &action), !!(action.sa_flags & SA_RESTART);
}

static void *interrupt(void *unused) {
    signal(SIGALRM, note), printf("%d", restarts());
    siginterrupt(SIGALRM, 1), printf("%d", restarts());
    signal(SIGALRM, note), printf("%d", restarts());
    siginterrupt(SIGALRM, 0), printf("%d", restarts());
    signal(SIGALRM, note), printf("%d %d\n", restarts(), siginterrupt(0, 1));
    return unused;
}

/* Only files tell it of the others' changes. */
static void *repeat(void *unused) {
    for (int round = 0; round < 2; round++) {
        for (int turn = 0; turn < 20000; turn++) signal(SIGHUP, note);
        mkdir("set", 0700), await("changed");
        CHECK(signal(SIGHUP, note) == SIG_IGN);
    }
    return unused;
}

static void *change(void *unused) {
    await("set");
    CHECK(signal(SIGHUP, SIG_IGN) == note);
    return mkdir("changed", 0700), unused;
}

int main(int count, char **words) {
    if (!strcmp(words[1], "interrupt")) return interrupt(NULL), finish(start(interrupt, NULL)), 0;
    pthread_t repeater = start(repeat, NULL);
    change(NULL), finish(start(change, NULL)), finish(repeater);
}
