/* A program that handles SIGCHLD has had it blocked. If its serial sections were taken in earnest after that, these would take hours.
   An idle thread's handler must still see their sum when the program blocks a signal once more. */
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

static struct { long value; char room[1 << 16]; } total;
static atomic_long seen;

static void look(int signal) { seen = total.value; }

static void add(void) {
#pragma omp critical
    total.value++;
}

int main(void) {
    sigset_t all, usual;
    sigfillset(&all), signal(SIGCHLD, look), signal(SIGALRM, look);
    for (long round = 1; round <= 3; round++) {
#pragma omp parallel num_threads(3)
        add();
        sigprocmask(SIG_BLOCK, &all, &usual), usleep(1000), add(), sigprocmask(SIG_SETMASK, &usual, NULL);
        while (total.value < round * 1000000) add();
    }
    sigprocmask(SIG_BLOCK, &all, NULL), ualarm(1000, 0);
    while (!seen) usleep(1000);
    printf("%ld\n", seen);
}
