// Planted: a `critical` in an inner loop. Another shares its lock, is passed last, and must not get the blame.
#include <unistd.h>

enum { TURNS = 400 };
static long sum, finished;

int main(void) {
#pragma omp parallel
    {
#pragma omp for
        for (int i = 0; i < TURNS; i++) {
#pragma omp critical  // planted
            sum += usleep(1000) + 1;
        }
#pragma omp critical
        finished++;
    }
    return sum != TURNS || !finished;
}
