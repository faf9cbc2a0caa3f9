/* Threads have different ids, by which each can name itself. */
#include "common.h"
#include <signal.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>

enum { COUNT = 24 };
static pid_t ids[COUNT];
static pthread_barrier_t barrier;
static _Thread_local volatile sig_atomic_t taken;

static void take(int number) { taken++; }

static void *work(void *place) {
    char name[64];
    cpu_set_t cores;
    timer_t timer;
    pid_t id = *(pid_t *)place = gettid();
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGURG, ._sigev_un._tid = id};
    sprintf(name, "/proc/self/task/%d/stat", id);
    CHECK(!access(name, R_OK) && !sched_getaffinity(id, sizeof cores, &cores));
    CHECK(!timer_create(CLOCK_MONOTONIC, &event, &timer) && !timer_delete(timer));
    CHECK(!prlimit(id, RLIMIT_STACK, NULL, &(struct rlimit){0}) && getsid(id) >= 0 && !kill(id, 0));
    CHECK(!fcntl(open(name, O_RDONLY), F_SETOWN_EX, &(struct f_owner_ex){F_OWNER_TID, id}));
    CHECK(!tgkill(getpid(), id, SIGURG) && !raise(SIGURG) && taken == 2);
    pthread_barrier_wait(&barrier);
    return NULL;
}

int main(void) {
    pthread_t threads[COUNT];
    signal(SIGURG, take);
    pthread_barrier_init(&barrier, NULL, COUNT);
    for (int index = 1; index < COUNT; index++) threads[index] = start(work, &ids[index]);
    work(ids);
    for (int index = 1; index < COUNT; index++) {
        finish(threads[index]);
        for (int other = 0; other < index; other++) CHECK(ids[index] != ids[other]);
    }
}
