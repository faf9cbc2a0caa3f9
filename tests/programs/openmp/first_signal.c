/* The first signal that another thread than main takes comes among barriers, and adds to the word that the team sums into. */
#include <omp.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

enum { SUMS = 8, ROUNDS = 50 };

/* All but the first are new to main in each round, so that its merge lasts for some round trips. */
static _Alignas(4096) long sums[ROUNDS * SUMS][1 << 15];
static _Alignas(4096) _Atomic int is_handled;

static void add(int signal) {
    __atomic_fetch_add(sums[0], 1000, __ATOMIC_SEQ_CST);
    is_handled = 1;
}

int main(void) {
    long rounds = 0, is_last = 0;
    sigset_t alarm;
    sigemptyset(&alarm), sigaddset(&alarm, SIGALRM), signal(SIGALRM, add);
#pragma omp parallel num_threads(3)
    {
        for (int at = 1; omp_get_thread_num() == 2 && at < ROUNDS * SUMS; at++) sums[at][0] = 1;
#pragma omp barrier
#pragma omp master
        pthread_sigmask(SIG_BLOCK, &alarm, NULL), ualarm(100000, 0);
        while (!is_last) {
            for (int at = 0; omp_get_thread_num() == 1 && at < SUMS; at++) {
#pragma omp atomic
                sums[at ? rounds % ROUNDS * SUMS + at : 0][0] += 1;
            }
#pragma omp barrier
#pragma omp master
            rounds++, is_last = is_handled;
#pragma omp barrier
        }
    }
    printf("%ld\n", sums[0][0] - rounds);
}
