/* Updates that come just before a barrier. All sums are exact in any order. */
#include "common.h"

#include <signal.h>
#include <stdatomic.h>
#include <sys/time.h>

enum { CELLS = 1000, STEPS = 12 };

static double cells[CELLS], total;
static long counts[MOST_THREADS], own;
#pragma omp threadprivate(own)

static void at_the_end_of_a_region(int step) {
    long count = 0;
    float sum = 0;
    double most = 0, least = CELLS, kinetic = 0, potential = 0, by_hand = 0;
#pragma omp parallel for reduction(+ : count)
    for (int i = 0; i < CELLS; i++) count += (cells[i] = (i * 37 + step) % 101) > 50;
#pragma omp parallel for reduction(+ : sum) num_threads(3)
    for (int i = 0; i < CELLS; i++) sum += cells[i];
#pragma omp parallel for reduction(max : most) reduction(min : least) reduction(+ : kinetic, potential)
    for (int i = 0; i < CELLS; i++) {
        most = cells[i] > most ? cells[i] : most, least = cells[i] < least ? cells[i] : least;
        kinetic += cells[i] * cells[i], potential += i * cells[i];
    }
#pragma omp parallel
    {
        double mine = cells[omp_get_thread_num()];
#pragma omp critical(by_hand)
        if (mine > by_hand) by_hand = mine;
    }
    printf("%ld %g %g %g %g %g %g\n", count, sum, most, least, kinetic, potential, by_hand);
}

static __attribute__((noinline)) void add_up(int step) {
#pragma omp for reduction(+ : total)
    for (int i = 0; i < CELLS; i++) total += cells[i] * step;
}

/* An update's result stays in its thread's registers and frames. */
static void within_a_region(void) {
    long next = 0;
#pragma omp parallel
    {
        long seen = 0, ticket, tickets = 0;
        for (int step = 0; step < STEPS; step++) {
            add_up(step);
            seen += total;
#pragma omp barrier
#pragma omp critical
            ticket = next++;
#pragma omp barrier
            tickets += ticket;
        }
        counts[omp_get_thread_num()] = seen;
#pragma omp atomic
        total += tickets;
    }
    report("seen", counts, MOST_THREADS);
    printf("%ld tickets, %.0f\n", next, total);
}

static void by_only_some(int step) {
#pragma omp parallel
    if (omp_get_thread_num() % 3 == step % 3) {
#pragma omp atomic
        total += omp_get_thread_num();
    }
}

/* Thread 0 gets the one source, and adds it to the grid in a loop. */
static void inject(int step, int sources) {
#pragma omp parallel for schedule(dynamic)
    for (int source = 0; source < sources; source++)
        for (int i = source; i < CELLS; i += 100 + step) {
#pragma omp atomic
            cells[i] += step;
        }
    for (int i = 0; i < CELLS; i++) total += cells[i] * (i % 7);
}

/* Its loop waits for the others' last updates. */
static void awaited_by_the_leader(void) {
    atomic_int finished = 0;
#pragma omp parallel
    {
        int others = omp_get_num_threads() - 1;
        if (omp_get_thread_num() > 0) finished++;
        else {
#pragma omp atomic
            total += 1;
            while (finished < others) continue;
        }
    }
}

/* Only their own thread has a way to these. */
static void out_of_reach(void) {
#pragma omp parallel
    {
        long *volatile pointer = &own;
        own = omp_get_thread_num();
#pragma omp critical
        total += ++*pointer;
    }
#pragma omp parallel
    {
        volatile long deep[2000];
        deep[0] = own;
#pragma omp critical
        total += deep[0] + own++;
    }
}

/* Each thread waits for the update with which the one before it has ended. */
static void awaited(int sleeps, int barrier) {
    atomic_int turn = 0;
#pragma omp parallel
    {
        int mine = omp_get_num_threads() - 1 - omp_get_thread_num();
        while (turn != mine)
            if (sleeps) usleep(1000);
        counts[mine] = mine ? 3 * counts[mine - 1] : 1;
        turn++;
    }
    if (barrier) {
#pragma omp parallel
        {
            int is_last = omp_get_thread_num() == 1;
            for (int seen = 0; is_last && seen < 2 * omp_get_num_threads() - 1;) {
#pragma omp critical
                seen = turn;
            }
#pragma omp critical
            atomic_store_explicit(&turn, turn + 1, memory_order_relaxed);
#pragma omp barrier
            counts[omp_get_thread_num()] += turn;
        }
    }
    report("awaited", counts, MOST_THREADS);
}

static void ignore(int signal) { (void)signal; }

/* A signal may come at any moment of a reduction. */
static void under_a_timer(void) {
    double sum = 0;
    signal(SIGALRM, ignore);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 500}, {0, 500}}, NULL);
    for (int step = 0; step < 20 * STEPS; step++) {
#pragma omp parallel reduction(+ : sum) num_threads(2)
        sum += step;
    }
    setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL);
    printf("%.0f\n", sum);
}

int main(void) {
    for (int step = 0; step < STEPS; step++) at_the_end_of_a_region(step), by_only_some(step), inject(step, 1);
    within_a_region();
    under_a_timer();
    for (int step = 0; step < 2; step++) out_of_reach(), awaited(step % 2, step), awaited_by_the_leader(), inject(step, 20);
    printf("%.0f\n", total);
}
