// An OpenMP program with a handler of SIGCHLD blocks all signals for a moment, and then counts under a lock in its serial part.
// The control has no such handler.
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
    if (strcmp(argv[1], "control")) signal(SIGCHLD, note);
#pragma omp parallel num_threads(3)
    add();
    sigset_t all, usual;
    sigfillset(&all), sigprocmask(SIG_BLOCK, &all, &usual), usleep(100000), sigprocmask(SIG_SETMASK, &usual, NULL);
    time_t began = time(NULL);
    while (total < 1000000 && time(NULL) - began < 10) add();
    printf("%s %ld of 1000000 serial sections in %ld s\n", total == 1000000 ? "RIGHT" : "WRONG", total, time(NULL) - began);
}
