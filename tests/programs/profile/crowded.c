// Eight threads each compute for a tenth of a second of their own processor time.
#include <time.h>

static double used(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

int main(void) {
#pragma omp parallel num_threads(8)  // all the time
    for (double end = used() + 0.1; used() < end;)
        for (volatile int turn = 0; turn < 100000; turn++) {}
}
