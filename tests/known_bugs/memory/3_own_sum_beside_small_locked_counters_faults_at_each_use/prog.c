/* Each thread has a part of a histogram, whose bins each have a mutex. At first all count everywhere. Then each keeps to its own part: it
   draws some numbers into a sum of its own, and counts one. The sum lies first on a page apart, and then where the argument says. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { THREADS = 3, BINS = 384, WARMING = 900, DRAWS = 80, TURNS = 300, ROUNDS = 7 };

static struct __attribute__((aligned(4096))) part {
    long bins[BINS], near;
    long far __attribute__((aligned(4096)));
    pthread_mutex_t locks[BINS] __attribute__((aligned(4096)));
} parts[THREADS];
static pthread_barrier_t barrier;
static double apart[THREADS], beside[THREADS];
static int is_near;

static void count(struct part *part, int bin) {
    pthread_mutex_lock(&part->locks[bin]);
    part->bins[bin]++;
    pthread_mutex_unlock(&part->locks[bin]);
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

/* Microseconds for a turn, in the best round. */
static __attribute__((noipa)) double pace(struct part *part, long *sum) {
    unsigned seed = 1;
    double best = 1e9;
    pthread_barrier_wait(&barrier);
    for (int round = 0; round < ROUNDS; round++) {
        double began = now();
        for (int turn = 0; turn < TURNS; turn++) {
            for (int draw = 0; draw < DRAWS; draw++) *sum += rand_r(&seed);
            count(part, turn % 8);
        }
        double took = (now() - began) * 1e6 / TURNS;
        if (took < best) best = took;
    }
    return best;
}

static void *work(void *number) {
    long me = (long)number;
    unsigned seed = me + 1;
    struct part *own = &parts[me];
    long *sum = is_near ? &own->near : &own->far;
    for (int turn = 0; turn < WARMING; turn++) count(&parts[turn % THREADS], rand_r(&seed) % BINS);
    double first = pace(own, &own->far), second = pace(own, sum);
    apart[me] = first, beside[me] = second;
    return NULL;
}

int main(int argc, char **argv) {
    is_near = !strcmp(argv[1], "near");
    pthread_barrier_init(&barrier, NULL, THREADS);
    pthread_t threads[THREADS];
    for (long number = 0; number < THREADS; number++) pthread_create(&threads[number], NULL, work, (void *)number);
    for (long number = 0; number < THREADS; number++) pthread_join(threads[number], NULL);
    double first = 1e9, second = 1e9;
    long total = 0;
    for (int number = 0; number < THREADS; number++) {
        if (apart[number] < first) first = apart[number];
        if (beside[number] < second) second = beside[number];
        for (int bin = 0; bin < BINS; bin++) total += parts[number].bins[bin];
    }
    if (total != THREADS * (WARMING + 2 * ROUNDS * TURNS)) return puts("HARNESS the bins are wrong"), 0;
    printf("%s a turn takes %.0f us, and %.0f with the sum apart\n", second > 4 * first + 50 ? "WRONG" : "RIGHT", second, first);
}
