// Planted: all threads have the same work, but the third has a core that another process keeps busy, and the lowest priority there.
#define _GNU_SOURCE
#include <omp.h>
#include <sched.h>
#include <signal.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { STEPS = 5, WORK_NS = 8000000 };

static __thread pid_t rival;

static long used(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1000000000 + time.tv_nsec;
}

static void share_a_core(void) {
    cpu_set_t core;
    CPU_ZERO(&core);
    CPU_SET(sched_getcpu(), &core);
    char *words[] = {"sh", "-c", "while :; do :; done", NULL};
    if (sched_setaffinity(0, sizeof core, &core) || posix_spawnp(&rival, "sh", NULL, NULL, words, environ)) _exit(1);
    if (setpriority(PRIO_PROCESS, 0, 19)) _exit(1);
}

int main(void) {
    for (int step = 0; step < STEPS; step++) {
#pragma omp parallel  // planted
        {
            if (step == 0 && omp_get_thread_num() == 2) share_a_core();
            for (long end = used() + WORK_NS; used() < end;)
                for (int i = 0; i < 100000; i++) __asm__ volatile("");
            if (step == STEPS - 1 && rival) kill(rival, SIGKILL), waitpid(rival, NULL, 0);
        }
    }
}
