/* Atomic instructions that come close together. Floating-point updates share a critical section, and the others are fences. */
#include "common.h"

#include <stdatomic.h>

enum { CELLS = 1 << 16, POINTS = 1000, ROUNDS = 200 };

static float grid[CELLS];
static struct { _Alignas(4096) atomic_int round; int saw[ROUNDS]; } sides[2];
static long parcels[ROUNDS * MOST_THREADS];
static atomic_int lock, arrived;

static void scatter(void) {
#pragma omp parallel for
    for (int point = 0; point < POINTS; point++)
        for (int corner = 0; corner < 8; corner++) {
#pragma omp atomic
            grid[(point * 7919 + corner * 1021) % CELLS] += 1;
        }
    double sum = 0;
    for (int cell = 0; cell < CELLS; cell++) sum += grid[cell] * (cell % 13);
    printf("scattered: %.0f\n", sum);
}

/* Plain stores lie between a spin lock's instructions, and the team then meets by polling a counter. */
static void spin(void) {
    int next = 0;
#pragma omp parallel
    {
        for (int round = 0; round < ROUNDS; round++) {
            while (atomic_exchange(&lock, 1)) {}
            parcels[next] = next, next++;
            atomic_store(&lock, 0);
        }
        atomic_fetch_add(&arrived, 1);
        while (atomic_load(&arrived) < omp_get_num_threads()) {}
    }
    report("under a spin lock", parcels, ROUNDS * MOST_THREADS);
}

/* Two threads each store and then load. One of them must see the other's store, also if the second uses a fence. */
static void cross(int with_fence) {
    memset(sides, 0, sizeof sides);
#pragma omp parallel
    for (int round = 0; round < ROUNDS; round++) {
        int number = omp_get_thread_num(), side = number != 0;
#pragma omp barrier
        if (side && number != omp_get_num_threads() - 1) continue;
        if (side && with_fence) {
            atomic_store_explicit(&sides[side].round, round + 1, memory_order_relaxed);
            atomic_thread_fence(memory_order_seq_cst);
        } else {
            atomic_fetch_add(&sides[side].round, 1);
        }
        sides[side].saw[round] = atomic_load(&sides[!side].round) > round;
    }
    for (int round = 0; round < ROUNDS; round++) CHECK(sides[0].saw[round] || sides[1].saw[round]);
}

int main(int count, char **arguments) {
    scatter();
    if (count > 1 && !strcmp(arguments[1], "scatter")) return 0;
    spin();
    cross(0);
    cross(1);
    scatter();
}
