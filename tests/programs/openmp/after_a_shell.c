/* A program that handles SIGCHLD has run a command. If its serial sections were taken in earnest after that, these would take hours. */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

static long total;

static void note(int signal) {}

static void add(void) {
#pragma omp critical
    total++;
}

int main(void) {
    signal(SIGCHLD, note);
#pragma omp parallel num_threads(3)
    add();
    if (system("sleep 0.05")) return 1;
    while (total < 3000000) add();
    printf("%ld\n", total);
}
