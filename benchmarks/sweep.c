/* One rank rewrites a slab, barrier after barrier, with critical sections in between: the cost of closing
 * and opening owned pages. It prints the median processor time of a step, in shared and in private memory.
 *
 *     lockclock run --ranks 1 -- build/sweep MEBIBYTES SECTIONS_PER_STEP
 */
#include <lockclock.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { STEPS = 41 };

static double milliseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

static int ascending(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

static double median_step(float *cells, size_t count, size_t sections) {
    struct { pthread_mutex_t mutex; long value; } *counter = lockclock_region("counter", sizeof *counter);
    size_t pieces = sections ? sections : 1;
    double took[STEPS];
    for (int step = 0; step < STEPS; step++) {
        double start = milliseconds();
        for (size_t piece = 0; piece < pieces; piece++) {
            for (size_t i = count * piece / pieces; i < count * (piece + 1) / pieces; i++) cells[i] += 1.1f;
            if (!sections) continue;
            pthread_mutex_lock(&counter->mutex);
            counter->value++;
            pthread_mutex_unlock(&counter->mutex);
        }
        lockclock_barrier();
        took[step] = milliseconds() - start;
    }
    qsort(took, STEPS, sizeof *took, ascending);
    return took[STEPS / 2];
}

int main(int argc, char **argv) {
    if (argc != 3) return fprintf(stderr, "usage: sweep MEBIBYTES SECTIONS_PER_STEP\n"), 2;
    size_t bytes = atol(argv[1]) << 20, count = bytes / sizeof(float), sections = atol(argv[2]);
    double shared = median_step(lockclock_region("slab", bytes), count, sections);
    printf("%.1f ms shared, %.1f ms private\n", shared, median_step(calloc(bytes, 1), count, sections));
}
