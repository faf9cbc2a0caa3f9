// A thread of an OpenMP region sets an alarm, and `main` then counts under a lock in the serial part. The control sets none.
#include <omp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static volatile sig_atomic_t has_ended;
static long total;

static void note(int signal) { has_ended = 1; }

static void add(void) {
#pragma omp critical
    total++;
}

int main(int argc, char **argv) {
    signal(SIGALRM, note);
#pragma omp parallel num_threads(3)
    if (omp_get_thread_num() == 2 && strcmp(argv[1], "control")) alarm(1000);
    time_t began = time(NULL);
    while (total < 1000000 && time(NULL) - began < 10) add();
    printf("%s %ld of 1000000 serial sections in %ld s\n", total == 1000000 ? "RIGHT" : "WRONG", total, time(NULL) - began);
}
