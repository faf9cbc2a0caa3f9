/* `master` waits until a construct's work is done, and only then comes to it. So none of that may be set aside for it. */
#include "common.h"

enum { THREADS = 6, STEPS = 3 };

static int done;

static void await(int count) {
    for (int seen = 0; seen < count; usleep(5000)) {
#pragma omp atomic read
        seen = done;
    }
}

static void finish(int count) {
#pragma omp atomic
    done += count;
}

/* Only every so many iterations are counted, so that the others are tiny. */
static void loop(int iterations, int microseconds, int counted) {
    done = 0;
#pragma omp parallel num_threads(THREADS)
    {
#pragma omp master
        await(iterations);
#pragma omp for schedule(dynamic)
        for (int i = 1; i <= iterations; i++) {
            if (microseconds) usleep(microseconds);
            if (i % counted == 0) finish(counted);
        }
    }
    printf("%d\n", done);
}

static void sections(void) {
    done = 0;
#pragma omp parallel num_threads(THREADS)
    {
#pragma omp master
        await(2);
#pragma omp sections
        {
#pragma omp section
            finish(1);
#pragma omp section
            finish(1);
        }
    }
    printf("%d\n", done);
}

int main(void) {
    for (int step = 0; step < STEPS; step++) {
        loop(12, 50000, 1);
        loop(THREADS - 2, 50000, 1);
        loop(100000, 0, 10000);
        sections();
    }
}
