// Planted: the third thread has a core that other processes keep busy. Each step lasts until it has waited long for that.
#define _GNU_SOURCE
#include <omp.h>
#include <sched.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { STEPS = 5, RIVALS = 6, QUEUED_NS = 600000000 };

static __thread pid_t rivals[RIVALS];

static long queued(void) {
    long ran, waited;
    FILE *file = fopen("/proc/thread-self/schedstat", "r");
    if (!file || fscanf(file, "%ld %ld", &ran, &waited) != 2 || fclose(file)) _exit(1);
    return waited;
}

static void share_a_core(void) {
    cpu_set_t core;
    CPU_ZERO(&core);
    CPU_SET(sched_getcpu(), &core);
    char *words[] = {"sh", "-c", "while :; do :; done", NULL};
    if (sched_setaffinity(0, sizeof core, &core)) _exit(1);
    for (int i = 0; i < RIVALS; i++)
        if (posix_spawnp(&rivals[i], "sh", NULL, NULL, words, environ)) _exit(1);
}

int main(void) {
    for (int step = 0; step < STEPS; step++) {
#pragma omp parallel  // planted
        if (omp_get_thread_num() == 2) {
            if (step == 0) share_a_core();
            for (long end = queued() + QUEUED_NS; queued() < end;)
                for (int i = 0; i < 1000000; i++) __asm__ volatile("");
            for (int i = 0; step == STEPS - 1 && i < RIVALS; i++) kill(rivals[i], SIGKILL), waitpid(rivals[i], NULL, 0);
        }
    }
}
