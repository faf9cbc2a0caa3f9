/* One thread prints and then works on under a mutex. Later another takes that mutex in the middle of a row. */
#include "common.h"

MUTEX(mutex);
_Atomic int rows;

static void *work(void *unused) {
    LOCK(&mutex);
    cue("held");
    if (!control) printf("working... ");
    sleep(3);
    UNLOCK(&mutex);
    return unused;
}

static void *report(void *unused) {
    await("held");
    sleep(1);
    flockfile(stdout);
    printf("total: ");
    rows++;
    LOCK(&mutex);
    puts("1");
    UNLOCK(&mutex);
    funlockfile(stdout);
    return unused;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    pthread_t worker = spawn(work, 0), reporter = spawn(report, 0);
    join(worker), join(reporter);
    ANSWER(1, "both have ended");
}
