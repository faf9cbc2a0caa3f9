/* Updates that are the last thing before a barrier, and that only their own thread can make. The argument names one story. */
#include "common.h"

#include <pthread.h>
#include <stdatomic.h>
#include <xmmintrin.h>

enum { CELLS = 4000, FLUSH_TO_ZERO = 0x8040 };

static long own;
#pragma omp threadprivate(own)

static void restore_the_floating_mode(void) {
    static float field[CELLS];
    static volatile float damping = 1e-10f;
    double energy = 0;
    for (int i = 0; i < CELLS; i++) field[i] = 1e-30f;
#pragma omp parallel
    {
        unsigned before = _mm_getcsr();
        _mm_setcsr(before | FLUSH_TO_ZERO);
#pragma omp for reduction(+ : energy) nowait
        for (int i = 0; i < CELLS; i++) energy += field[i];
        _mm_setcsr(before);
    }
#pragma omp parallel for
    for (int i = 0; i < CELLS; i++) field[i] *= damping;
    for (int i = 0; i < CELLS; i++) CHECK(field[i] != 0);
}

static void come_late_to_an_ordered_loop(void) {
    long picks = 0, samples = 0, order = 0;
#pragma omp parallel num_threads(4)
    {
#pragma omp for nowait
        for (int trace = 0; trace < 400; trace++)
            if (trace / 100 == 1) {
                usleep(12000);
#pragma omp critical
                picks++;
            }
#pragma omp for ordered reduction(+ : samples)
        for (int gather = 0; gather < 8; gather++) {
            samples += gather;
#pragma omp ordered
            order = 10 * order + gather;
        }
    }
    printf("%ld %ld %ld\n", picks, samples, order);
}

static void poll_under_a_lock(void) {
    static atomic_int done;
    static omp_lock_t screen;
    omp_init_lock(&screen);
#pragma omp parallel
    if (omp_get_thread_num() != 0) done++;
    else {
        omp_set_lock(&screen);
        while (done < omp_get_num_threads() - 1) usleep(1000);
        omp_unset_lock(&screen);
    }
}

static atomic_int finished;

static __attribute__((noinline)) void wake_or_sleep(int number) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    static pthread_cond_t wake = PTHREAD_COND_INITIALIZER;
    static int is_told;
    if (number == 1) return;
    while (number == 2 && !finished) usleep(1000);
    pthread_mutex_lock(&mutex);
    if (number == 2) is_told = 1, pthread_cond_signal(&wake);
    while (!is_told) pthread_cond_wait(&wake, &mutex);
    pthread_mutex_unlock(&mutex);
}

static void poll_for_a_sleeper(void) {
#pragma omp parallel num_threads(3)
    wake_or_sleep(omp_get_thread_num()), finished++;
}

static void follow_a_pointer_to_own_data(void) {
    static long *volatile places[MOST_THREADS];
    long total = 0;
#pragma omp parallel
    {
        int number = omp_get_thread_num();
        places[number] = &own, own = 5;
#pragma omp barrier
#pragma omp critical
        total += *places[number];
    }
    printf("%ld\n", total);
}

int main(int count, char **arguments) {
    CHECK(count == 2);
    if (!strcmp(arguments[1], "floating-mode")) restore_the_floating_mode();
    if (!strcmp(arguments[1], "ordered")) come_late_to_an_ordered_loop();
    if (!strcmp(arguments[1], "locked-poller")) poll_under_a_lock();
    if (!strcmp(arguments[1], "sleeper")) poll_for_a_sleeper();
    if (!strcmp(arguments[1], "own-data")) follow_a_pointer_to_own_data();
}
