/* Race-free hand-overs by plain moves. The argument names one story. */
#include "../common.h"
#include <sched.h>
#include <stdatomic.h>

enum { ROUNDS = 40, WORDS = 1 << 17, FEW_WORDS = 8192, APART = 1 << 20, CELLS = 8 };

static struct { char apart[APART]; atomic_long value, beside; } *flags;
static long *data;
static pthread_barrier_t barrier;

static void compute(long ms) {
    struct timespec end = after_ms(CLOCK_MONOTONIC, ms), now;
    do clock_gettime(CLOCK_MONOTONIC, &now);
    while (now.tv_sec < end.tv_sec || (now.tv_sec == end.tv_sec && now.tv_nsec < end.tv_nsec));
}

static void *fill(void *unused) {
    for (long round = 0; round < ROUNDS; round++) {
        pthread_barrier_wait(&barrier);
        for (int i = 0; i < FEW_WORDS; i++) data[i] = round + 1;
        atomic_store_explicit(&flags[round].value, 1, memory_order_release);
        compute(20);
        pthread_barrier_wait(&barrier);
        for (long later = round + 1; later < ROUNDS; later++) atomic_store_explicit(&flags[later].beside, round + 1, memory_order_relaxed);
    }
    return unused;
}

static void hand_over_by_a_flag(void) {
    pthread_barrier_init(&barrier, NULL, 2);
    pthread_t writer = start(fill, NULL);
    for (long round = 0; round < ROUNDS; round++) {
        pthread_barrier_wait(&barrier);
        compute(round % 4 * 3);
        while (!atomic_load_explicit(&flags[round].value, memory_order_acquire)) sched_yield();
        for (int i = FEW_WORDS; i--;) CHECK(data[i] == round + 1);
        pthread_barrier_wait(&barrier);
    }
    finish(writer);
}

/* Some compilers write a sequentially consistent store as a move and then a fence. */
static void *fill_or_check(void *argument) {
    for (long round = 1, me = (long)argument; me < 2 && round <= 4 * ROUNDS; round++) {
        pthread_barrier_wait(&barrier);
        if (me == 1) {
            for (int i = 0; i < WORDS; i++) data[i] = round;
            __asm__ volatile("movq %1, %0; mfence" : "=m"(flags[0].value) : "r"(round) : "memory");
        } else {
            while (flags[0].value != round) sched_yield();
            for (int i = WORDS; i--;) CHECK(data[i] == round);
        }
        pthread_barrier_wait(&barrier);
    }
    return NULL;
}

/* The section is too long for the lock that an exchange keeps. */
static void *count_under_a_spin_lock(void *unused) {
    for (int round = 0; round < ROUNDS; round++) {
        while (atomic_exchange_explicit(&flags[0].value, 1, memory_order_acquire)) sched_yield();
        getppid();
        for (int cell = 0; cell < CELLS; cell++) data[cell * WORDS / CELLS]++;
        atomic_store_explicit(&flags[0].value, 0, memory_order_release);
        compute(3);
    }
    return unused;
}

int main(int count, char **arguments) {
    CHECK(count == 2 && (flags = calloc(ROUNDS, sizeof *flags)) && (data = calloc(2 * WORDS, sizeof *data)));
    if (!strcmp(arguments[1], "flag")) hand_over_by_a_flag();
    if (!strcmp(arguments[1], "move-and-fence")) pthread_barrier_init(&barrier, NULL, 2), team(fill_or_check);
    if (!strcmp(arguments[1], "spin-lock")) {
        team(count_under_a_spin_lock);
        for (int cell = 0; cell < CELLS; cell++) CHECK(data[cell * WORDS / CELLS] == TEAM * ROUNDS);
    }
}
