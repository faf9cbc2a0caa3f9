/* The shapes that clang gives updates, with results that depend on no order. Those in `unproved` look like the others, and may not be posted. */
#include "common.h"

#include <complex.h>
#include <xmmintrin.h>

static double best = -1, worst = 1e9, fused, sums[4];
static int least = 1000, latest, seen[MOST_THREADS];
static long total, doubled = 1;

static double negated(double value) { return -value; }
static void add(double *restrict sum, double value) { *sum += negated(value); }

static void proved(void) {
    double complex phase = 0;
#pragma omp parallel for reduction(+ : phase)
    for (int i = 0; i < 600; i++) {
        double value = i * 7 % 501, half = 0.5;
        int number = i * 11 % 601 + 3;
        phase += i + 2 * i * I;
#pragma omp critical(extremes)
        {
            if (value > best) best = value;
            if (worst > value) worst = value;
            least = number < least ? number : least;
        }
#pragma omp critical(sums)
        for (int k = 0; k < 4; k++) add(&sums[k], k * value);
#pragma omp atomic
        fused += half * value;
#pragma omp atomic
        fused -= half * i;
    }
    printf("%g %g %d %g %g %g %g\n", best, worst, least, sums[3], fused, creal(phase), cimag(phase));
}

static void unproved(void) {
    long tickets = 0;
#pragma omp parallel reduction(+ : tickets)
    {
        int me = omp_get_thread_num(), wins = 0;
        long mine;
        double value = 1000;
#pragma omp critical(wins)
        if (value > best) best = value, wins = 1;
#pragma omp critical(ticket)
        mine = total += 1;
#pragma omp critical(reads)
        doubled += doubled;
#pragma omp critical(stores)
        seen[latest++] = 1;
#pragma omp critical(reversed)
        least = me * 0 + 7 - least;
        tickets += mine + 1000 * wins;
    }
    printf("%ld %ld %d %d\n", tickets, doubled, least, seen[latest - 1]);
}

int main(int count, char **words) {
    _MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_ON);
    proved();
    if (count == 1) unproved();
}
