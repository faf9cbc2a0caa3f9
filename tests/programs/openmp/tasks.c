/* Tasks, their dependences, task loops, and the reductions that tasks take part in. */
#include "common.h"

static long results[MOST_THREADS];
static volatile int count = 50;

static long fibonacci(int n) {
    if (n < 2) return n;
    long a, b;
#pragma omp task shared(a) final(n < 8)
    a = fibonacci(n - 1);
#pragma omp task shared(b) if (n > 5)
    b = fibonacci(n - 2);
#pragma omp taskwait
    return a + b;
}

static void tasks(void) {
    long chain = 1, row[count];
    for (int i = 0; i < count; i++) row[i] = i;
#pragma omp parallel
#pragma omp single
    {
        results[0] = fibonacci(15);
        for (int i = 0; i < 10; i++) {
#pragma omp task depend(inout : chain) firstprivate(row)
            chain = 3 * chain + row[i]++ + row[0];
        }
#pragma omp task final(1)
#pragma omp task
        results[1] = omp_in_final();
    }
    results[2] = chain, results[3] = row[0], results[4] = omp_in_final();
    report("tasks", results, MOST_THREADS);
}

/* Each task counts its own iterations, which shows how the loop was cut. */
static void loops(void) {
    long own = 0;
    unsigned long long top = -count;
#pragma omp parallel
#pragma omp single
    {
#pragma omp taskloop grainsize(7) firstprivate(own)
        for (int i = 0; i < count; i++) results[i] += ++own;
#pragma omp taskloop grainsize(strict : 8) firstprivate(own)
        for (int i = count; i > 0; i -= 2) results[i] += 100 * ++own;
#pragma omp taskloop num_tasks(3) firstprivate(own)
        for (unsigned long long i = top; i > top - count; i--) results[top - i] += 10000 * ++own;
    }
    report("loops", results, MOST_THREADS);
}

static void reductions(void) {
    long sum = 1, product = 1;
#pragma omp parallel reduction(task, + : sum)
    {
#pragma omp task in_reduction(+ : sum)
        sum += 10;
#pragma omp for reduction(task, * : product) schedule(dynamic)
        for (int i = 1; i < 10; i++) {
#pragma omp task in_reduction(* : product) in_reduction(+ : sum)
            product *= i, sum += i;
        }
    }
    printf("regions: %ld %ld\n", sum, product);
#pragma omp parallel
#pragma omp single
    {
#pragma omp taskgroup task_reduction(+ : sum)
        for (int i = 0; i < 5; i++) {
#pragma omp task in_reduction(+ : sum)
#pragma omp task in_reduction(+ : sum)
            sum += i;
        }
#pragma omp taskloop reduction(+ : product) num_tasks(4)
        for (int i = 0; i < count; i++) product += i;
    }
    printf("groups: %ld %ld\n", sum, product);
}

int main(void) {
    tasks();
    loops();
    reductions();
    return 0;
}
