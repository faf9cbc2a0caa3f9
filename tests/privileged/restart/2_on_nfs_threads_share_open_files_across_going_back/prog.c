/* At each step every thread adds to a word of one file, and appends a line to another. One makes a third file longer. */
#include "common.h"
#include <omp.h>
enum { THREADS = 3, STEPS = 40 };

int main(void) {
    NEED(!close(creat("sums", 0644)) && !close(creat("log", 0644)) && !close(creat("grown", 0644)));
    #pragma omp parallel num_threads(THREADS)
    {
        int me = omp_get_thread_num(), sums = open("sums", O_RDWR), log = open("log", O_WRONLY | O_APPEND), grown = open("grown", O_WRONLY);
        for (int step = 0; step < STEPS; step++) {
            char line[20];
            long sum = 0, at = (me + step) % THREADS * sizeof sum;
            NEED(pread(sums, &sum, sizeof sum, at) >= 0);
            sum += step;
            NEED(pwrite(sums, &sum, sizeof sum, at) == sizeof sum && write(log, line, sprintf(line, "%d %d\n", step, me)) > 0);
            if (me == 0) NEED(pwrite(grown, "x", 1, step) == 1);
            usleep(50000);
            #pragma omp barrier
        }
    }
    ANSWER(1, "all steps are done");
}
