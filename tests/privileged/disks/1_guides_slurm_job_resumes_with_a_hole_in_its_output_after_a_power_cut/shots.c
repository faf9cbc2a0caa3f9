/* Prints the results of 300 shots of 50 ms, and its progress as errors. */
#include <stdio.h>
#include <unistd.h>

int main(void) {
    for (int shot = 0; shot < 300; shot++) {
        long sum = 0;
#pragma omp parallel for reduction(+ : sum)
        for (int cell = 0; cell < 1000; cell++) sum += cell * shot;
        usleep(50000);
        printf("shot %d %ld\n", shot, sum);
        fflush(stdout);
        fprintf(stderr, "progress: %d of 300 have been migrated so far, and the rest will follow\n", shot + 1);
    }
    return 0;
}
