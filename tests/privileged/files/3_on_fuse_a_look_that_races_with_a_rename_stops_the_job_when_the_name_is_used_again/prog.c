/* In each round one thread renames a file. The others, on its machine and elsewhere, wait until the old name is gone, and look for the new. */
#include "common.h"

enum { THREADS = 4, ROUNDS = 6 };

int main(void) {
    int misses = 0;
#pragma omp parallel num_threads(THREADS) reduction(+ : misses)
    for (int round = 0; round < ROUNDS; round++) {
        char name[20];
        sprintf(name, "shot%d", round);
#pragma omp single
        NEED(!close(creat("part", 0644)));
#pragma omp master
        NEED(!rename("part", name));
        while (!access("part", F_OK)) {}
        misses += access(name, F_OK) != 0;
#pragma omp barrier
    }
    ANSWER(!misses, "%d looks have found neither name", misses);
}
