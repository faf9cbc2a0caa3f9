// Sums a misfit in each step, until a file called `enough` exists, and for 50 steps more.
#include <stdio.h>
#include <unistd.h>

int main(void) {
    int wrong = 0;
    for (int left = 50; left > 0; left -= access("enough", F_OK) == 0) {
        double misfit = 0;
#pragma omp parallel for reduction(+ : misfit) num_threads(3)
        for (int trace = 0; trace < 30; trace++) misfit += trace;
        wrong += misfit != 435;
        usleep(5000);
    }
    printf("%d sums differ\n", wrong);
}
