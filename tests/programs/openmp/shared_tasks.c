/* Tasks that are run by other threads than their makers. With an argument, it says when some are running, and those wait for that file. */
#include "common.h"

#include <stdatomic.h>

enum { THREADS = 4, WORDS = 1500, TILES = 5, READERS = 9 };

/* Returns once the idle threads take tasks, as they then do until the next barrier. Each use is a site of its own. */
#define AWAIT_HELP()                                              \
    for (int maker = omp_get_thread_num();;) {                    \
        atomic_int runner = -1;                                   \
        PRAGMA(omp task shared(runner))                           \
        runner = omp_get_thread_num();                            \
        while (runner < 0) usleep(1000);                          \
        if (runner != maker) break;                               \
    }

static long digest(const long *words, int count) {
    unsigned long sum = 0;
    for (int i = 0; i < count; i++) sum = sum * 31 + words[i];
    return sum % 1000003;
}

/* No task can end until every thread has one. Each reads its maker's stack and heap, and writes to that stack. */
static void all_run_at_once(const char *cue) {
    atomic_int begun = 0;
#pragma omp parallel num_threads(THREADS)
#pragma omp single
    {
        long results[THREADS], *input = malloc(WORDS * sizeof *input);
        AWAIT_HELP();
        for (int i = 0; i < WORDS; i++) input[i] = i * i;
#pragma omp taskloop num_tasks(THREADS) shared(results, begun)
        for (int task = 0; task < THREADS; task++) {
            if (++begun == THREADS && cue) fputs("all have begun\n", stderr);
            while (begun < THREADS || (cue && task % 2 && access(cue, F_OK))) usleep(1000);
            results[task] = digest(input + task, WORDS - task);
        }
        report("at once", results, THREADS);
    }
}

/* The maker is not the leader, and the others wait at the region's end, with updates that would ride on that barrier. */
static void the_last_barrier_ends_them(void) {
    static long rows[THREADS][WORDS];
    long sum = 0, count = 0;
    for (int round = 0; round < 6; round++) {
#pragma omp parallel num_threads(THREADS) reduction(+ : sum)
        {
            sum += digest(rows[omp_get_thread_num()], WORDS);
#pragma omp barrier
            if (round > 2 && omp_get_thread_num() == round - 2) {
                AWAIT_HELP();
                for (int row = 0; row < THREADS; row++) {
#pragma omp task untied
                    {
#pragma omp task
                        for (int i = 0; i < WORDS; i++) rows[row][i] += round * i + row;
#pragma omp atomic
                        count += row;
                    }
                }
            }
        }
    }
    printf("at the end: %ld %ld %ld\n", sum, count, digest(rows[THREADS - 1], WORDS));
}

static void dependences_order_them(void) {
    static long tiles[TILES][TILES][WORDS];
    long value = 1, seen[READERS], chosen;
#pragma omp parallel num_threads(THREADS) private(chosen)
    {
#pragma omp single copyprivate(chosen)
        {
            AWAIT_HELP();
            for (int x = 1; x < TILES; x++)
                for (int y = 1; y < TILES; y++) {
#pragma omp task depend(in : tiles[x - 1][y], tiles[x][y - 1]) depend(out : tiles[x][y]) if (x + y != 5)
                    for (int i = 0; i < WORDS; i++) tiles[x][y][i] = 3 * tiles[x - 1][y][i] + tiles[x][y - 1][i] + i;
                }
#pragma omp task depend(out : value)
            usleep(20000), value = 7;
            for (int i = 0; i < READERS; i++) {
#pragma omp task depend(in : value)
                usleep(2000 * (READERS - i)), seen[i] = value + i;
            }
#pragma omp task depend(inout : value)
            value = digest(seen, READERS);
#pragma omp taskwait depend(in : value)
            chosen = value;
        }
        CHECK(chosen == value);
    }
    printf("in order: %ld %ld\n", digest(tiles[TILES - 1][TILES - 1], WORDS), value);
}

static long fibonacci(int n) {
    long a = n, b = 0;
    if (n < 2) return n;
#pragma omp task shared(a)
    a = fibonacci(n - 1);
#pragma omp task shared(b) final(n < 6)
    b = fibonacci(n - 2);
#pragma omp taskwait
    return a + b;
}

/* Two threads make tasks. A group waits for its grandchildren, and a task has its maker's settings. */
static void groups_reduce(void) {
    long sums[THREADS] = {0};
#pragma omp parallel num_threads(THREADS)
    if (omp_get_thread_num() % 2) {
        long sum = 5, maker = omp_get_thread_num();
        omp_set_num_threads(10 + maker);
#pragma omp taskgroup task_reduction(+ : sum)
        for (int i = 0; i < 4; i++) {
#pragma omp task in_reduction(+ : sum)
            {
                sum += omp_get_max_threads();
#pragma omp task in_reduction(+ : sum)
                usleep(5000), sum += i * maker;
            }
        }
        sums[maker] = sum + fibonacci(20);
    }
    report("groups", sums, THREADS);
}

int main(int count, char **arguments) {
    all_run_at_once(count > 1 ? arguments[1] : NULL);
    the_last_barrier_ends_them();
    dependences_order_them();
    groups_reduce();
}
