/* A critical loads a global under two names before it stores either. With an argument "control", it uses one name and an index. */
#include <stdio.h>
#include <string.h>

long total, cells[2];
extern long synonym __attribute__((alias("total")));
int index_of_first;

int main(int argc, char **argv) {
    if (strcmp(argv[1], "control") == 0) {
#pragma omp parallel num_threads(4)
#pragma omp critical
        {
            long one = cells[0], other = cells[index_of_first];
            cells[0] = one + 1;
            cells[index_of_first] = other + 2;
        }
    } else {
#pragma omp parallel num_threads(4)
#pragma omp critical
        {
            long one = total, other = synonym;
            total = one + 1;
            synonym = other + 2;
        }
    }
    printf("%s the sum is %ld\n", total + cells[0] == 8 ? "RIGHT" : "WRONG", total + cells[0]);
}
