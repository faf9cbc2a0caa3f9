/* A rank cancels sleeping threads, while another of its threads looks for a program that is not there. */
#include "common.h"

static int is_over;

static void *sleep_on(void *unused) { for (;;) pause(); }

static void *look(void *unused) {
    while (!__atomic_load_n(&is_over, __ATOMIC_SEQ_CST)) control ? usleep(1000) : execlp("missing", "missing", NULL);
    return NULL;
}

int main(int argc, char **argv) {
    static char path[100000];
    long *count = lockclock_region("count", sizeof *count);
    __sync_fetch_and_add(count, 1);
    if (lockclock_rank()) return 0;
    control = IS_CONTROL;
    for (int index = 0; index < 30000; index++) memcpy(path + 3 * index, "/n:", 3);
    setenv("PATH", path, 1);
    pthread_t looker;
    for (int turn = 0; turn < 10; turn++) {
        /* The first cancellation installs a handler, and so is never lost. */
        if (turn == 1) looker = spawn(look, 0);
        pthread_t sleeper = spawn(sleep_on, 0);
        usleep(20000);
        NEED(!pthread_cancel(sleeper));
        if (pthread_timedjoin_np(sleeper, NULL, &(struct timespec){time(NULL) + 10})) ANSWER(0, "cancelled thread %d has not ended", turn), _exit(0);
    }
    __atomic_store_n(&is_over, 1, __ATOMIC_SEQ_CST);
    join(looker);
    ANSWER(1, "all cancelled threads have ended");
}
