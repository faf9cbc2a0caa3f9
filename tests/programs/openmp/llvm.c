/* What clang makes otherwise than GCC does. An argument names something that is not served. */
#include "common.h"

static long results[MOST_THREADS];
static volatile int never;
static long own[3] = {1, 2, 3};
#pragma omp threadprivate(own)

/* Each variable is an argument of the body, so some come in registers and some on the stack. */
static void arguments(void) {
    long a = 1, b = 2, c = 3, d = 4, e = 5, f = 6, g = 7;
    double h = 8.5;
#define WITH(sum) PRAGMA(omp parallel firstprivate(h)) results[omp_get_thread_num()] = 3 * results[omp_get_thread_num()] + (sum)
    WITH(1);
    WITH(h);
    WITH(a + 10 * b + h);
    WITH(a + 10 * b + 100 * c + h);
    WITH(a + 10 * b + 100 * c + 1000 * d + h);
    WITH(a - b + c * d - e * f * g + printf("%.0f", h * 0) * 0);
    report("arguments", results, MOST_THREADS);
}

static void alone(void) {
#pragma omp parallel num_threads(3)
    {
        long *mine = results + 8 * omp_get_thread_num();
#pragma omp parallel if (never) num_threads(5)
        {
            mine[0] = omp_get_level(), mine[1] = omp_get_num_threads(), mine[2] = omp_get_ancestor_thread_num(1);
#pragma omp for schedule(dynamic, 2) reduction(+ : mine[3])
            for (int i = 0; i < 9; i++) mine[3] += i;
        }
        mine[4] = omp_get_level(), mine[5] = omp_get_num_threads();
    }
#pragma omp parallel if (never) num_threads(2)
    results[30] = 1;
#pragma omp parallel
#pragma omp master
    results[31] = omp_get_num_threads();
    report("alone", results, MOST_THREADS);
}

/* libomp aborts if it is started in two threads. */
static void places(void) {
#pragma omp parallel
    results[omp_get_thread_num()] = omp_get_proc_bind() + omp_get_max_task_priority() + omp_is_initial_device() + (omp_get_wtime() * omp_get_wtick() > 0);
    report("places", results, MOST_THREADS);
}

static void static_loops(void) {
    for (int count = 0; count < 15; count++) {
        long last = -1;
#pragma omp parallel
        {
#pragma omp for lastprivate(last)
            for (int i = 0; i < count; i++) results[i] += omp_get_thread_num(), last = i;
#pragma omp for schedule(static, 4)
            for (unsigned i = count; i > 0; i--) results[20 + i] += 1 + omp_get_thread_num();
#pragma omp for schedule(static, 1000)
            for (int i = 0; i < count; i++) results[40 + i]++;
#pragma omp for simd schedule(simd : static, 4)
            for (long i = 0; i < count; i++) results[40 + i] += i;
        }
        results[63] = count ? last : 0;
        report("static", results, MOST_THREADS);
    }
}

#define WAVEFRONT(...)                                                          \
    do {                                                                        \
        long grid[8][8] = {{1}, {2, 3}};                                        \
        PRAGMA(omp parallel for ordered(2) __VA_ARGS__)                         \
        for (int i = 1; i < 8; i++)                                             \
            for (int j = 1; j < 8; j++) {                                       \
                PRAGMA(omp ordered depend(sink : i - 1, j) depend(sink : i, j - 1)) \
                grid[i][j] += grid[i - 1][j] + 2 * grid[i][j - 1] + 1;          \
                PRAGMA(omp ordered depend(source))                              \
            }                                                                   \
        report("wavefront", grid[0], 64);                                       \
    } while (0)

static void wavefronts(void) {
    WAVEFRONT(num_threads(3));
    WAVEFRONT(num_threads(2) schedule(static, 2));
    WAVEFRONT(collapse(2) schedule(static, 3));
    WAVEFRONT(schedule(dynamic));
}

static void tasks(void) {
    long sum = 0, last = 0;
#pragma omp parallel
#pragma omp single
    {
#pragma omp task untied
        for (int i = 0; i < 3; i++) {
#pragma omp task final(i == 1)
            results[i] = 1 + omp_in_final();
#pragma omp taskwait
        }
#pragma omp task if (never) untied
        {
#pragma omp taskyield
            results[3] = 4;
        }
#pragma omp taskloop grainsize(4) lastprivate(last) reduction(+ : sum)
        for (long i = 30; i > 5; i -= 2) results[i] = i, sum += i, last = i;
#pragma omp taskloop num_tasks(3)
        for (int i = never; i < 0; i++) abort();
#pragma omp taskgroup task_reduction(* : sum)
        for (int i = 2; i < 5; i++) {
#pragma omp task in_reduction(* : sum)
            sum *= i;
        }
    }
#pragma omp parallel reduction(task, + : sum)
#pragma omp task in_reduction(+ : sum)
    sum += 100;
    results[40] = sum, results[41] = last;
    report("tasks", results, MOST_THREADS);
}

static void teams(void) {
    long sum = 0;
#pragma omp teams distribute parallel for num_teams(3) dist_schedule(static, 4) reduction(+ : sum)
    for (int i = 0; i < 30; i++) results[i] = omp_get_team_num(), sum += i;
    results[40] = sum;
    report("teams", results, MOST_THREADS);
}

static void copies(void) {
    own[0] = 50;
#pragma omp parallel
    results[omp_get_thread_num()] = own[0] + (own[1] += omp_get_thread_num());
#pragma omp parallel
    results[10 + omp_get_thread_num()] = own[1];
#pragma omp parallel copyin(own)
    {
        results[20 + omp_get_thread_num()] = own[0] + own[1];
#pragma omp barrier
#pragma omp single nowait
        results[40] = 1;
#pragma omp single copyprivate(own)
        own[2] = 77;
        results[30 + omp_get_thread_num()] = own[2];
    }
    report("copies", results, MOST_THREADS);
}

static int sum_below(int count) {
    int sum = 0;
#pragma omp parallel for reduction(+ : sum)
    for (int i = 0; i < count; i++) sum += i;
    return sum;
}

/* A thread that has reduced on its own stack cannot show that to the others, so it must not be the one that they copy from. */
static void later_copy(void) {
#pragma omp parallel num_threads(3)
    {
        int chosen = sum_below(4);
#pragma omp single nowait
        results[9]++;
#pragma omp single copyprivate(chosen)
        chosen++;
        results[omp_get_thread_num()] = chosen;
    }
    report("later copy", results, MOST_THREADS);
}

/* A flush follows each of these accesses, which must not be taken for the polling of a plain flag. */
static void handing_over(void) {
    static int is_ready, message;
#pragma omp parallel num_threads(2)
    if (omp_get_thread_num() == 1) {
        usleep(200000);
        message = 17;
#pragma omp atomic write seq_cst
        is_ready = 1;
    } else {
        for (int seen = 0; !seen;) {
#pragma omp atomic read seq_cst
            seen = is_ready;
        }
        printf("%d\n", message);
    }
}

int main(int count, char **words) {
#ifdef __clang__
    if (count > 1) return kmp_get_affinity_max_proc();
#endif
    copies();
    later_copy();
    arguments();
    alone();
    places();
    static_loops();
    wavefronts();
    tasks();
    teams();
    handing_over();
}
