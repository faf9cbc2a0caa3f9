/* A handler cancels a thread, while its own thread looks for a program that is not there. */
#include "common.h"

static pthread_t worker;
static volatile sig_atomic_t has_cancelled;

static void *work(void *unused) { for (;;) syscall(SYS_poll, NULL, 0, 1), pthread_testcancel(); }

static void *await_worker(void *unused) {
    await("handled");
    if (pthread_timedjoin_np(worker, NULL, &(struct timespec){time(NULL) + 10}))
        ANSWER(0, "the thread goes on, and pthread_cancel has %sreturned", has_cancelled ? "" : "not "), _exit(0);
    unlink("handled.cue");
    return NULL;
}

static void give_up(int number) {
    cue("handled");
    pthread_cancel(worker);
    has_cancelled = 1;
}

int main(int argc, char **argv) {
    static char path[100000];
    long *count = lockclock_region("count", sizeof *count);
    __sync_fetch_and_add(count, 1);
    if (lockclock_rank()) return 0;
    for (int index = 0; index < 30000; index++) memcpy(path + 3 * index, "/n:", 3);
    setenv("PATH", path, 1);
    signal(SIGALRM, give_up);
    for (int turn = 0; turn < 10; turn++) {
        has_cancelled = 0;
        worker = spawn(work, 0);
        pthread_t waiter = spawn(await_worker, 0);
        ualarm(20000, 0);
        while (!has_cancelled) IS_CONTROL ? usleep(1000) : execlp("missing", "missing", NULL);
        join(waiter);
    }
    ANSWER(1, "all cancelled threads have ended");
}
