/* Prints a letter for the node of each thread, which is its parent process. Each inner team makes a word. */
#include "common.h"

int main(void) {
    static int nodes[MOST_THREADS][MOST_THREADS], known[MOST_THREADS];
#pragma omp parallel
#pragma omp parallel
    nodes[omp_get_ancestor_thread_num(1)][omp_get_thread_num()] = getppid();

    for (int outer = 0; nodes[outer][0]; outer++) {
        for (int *node = nodes[outer]; *node; node++) {
            int letter = 0;
            while (known[letter] && known[letter] != *node) letter++;
            known[letter] = *node;
            putchar('a' + letter);
        }
        putchar(' ');
    }
    putchar('\n');
    return 0;
}
