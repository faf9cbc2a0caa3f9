/* Sections, single, critical, locks, reductions and atomics, and what each passes on. */
#include "common.h"

#include <complex.h>

enum { ROUNDS = 20, BINS = 16 };
static long results[MOST_THREADS];

static void sections_and_single(void) {
    long last = 0;
#pragma omp parallel sections lastprivate(last)
    {
        results[0] += 1, last = 1;
#pragma omp section
        results[1] += 2, last = 2;
    }
    results[2] = last;
#define SECTION(number) PRAGMA(omp section) results[number] += number;
#pragma omp parallel num_threads(3)
    for (int round = 0; round < 2; round++) {
#pragma omp sections
        {
            SECTION(3) SECTION(4) SECTION(5) SECTION(6) SECTION(7) SECTION(8) SECTION(9) SECTION(10)
        }
        long chosen, table[3];
#pragma omp single copyprivate(chosen, table)
        chosen = results[10], table[2] = 5 + round;
        results[16 + omp_get_thread_num()] += chosen * table[2];
#pragma omp single nowait
        results[11]++;
#pragma omp masked filter(2)
        results[12]++;
#pragma omp barrier
    }
    report("sections", results, MOST_THREADS);
}

/* Parcels are filled outside any lock, and are read after the critical section that announced them. */
static void critical_passes_on_everything(void) {
    struct parcel {
        struct parcel *next;
        long contents[600];
    } *list = NULL;
    long total = 0;
#pragma omp parallel
    for (int round = 0; round < ROUNDS; round++) {
        struct parcel *parcel = malloc(sizeof *parcel);
        for (int i = 0; i < 600; i++) parcel->contents[i] = i + round + omp_get_thread_num();
#pragma omp critical(list)
        parcel->next = list, list = parcel;
#pragma omp critical(list)
        parcel = list, list = list->next;
        long sum = 0;
        for (int i = 0; i < 600; i++) sum += parcel->contents[i];
        free(parcel);
#pragma omp critical
        total += sum;
    }
    printf("parcels: %ld\n", total);
}

/* Thread 2 never takes the lock under which the value was written. */
static void a_lock_passes_on_what_an_inner_one_showed(void) {
    static long value, is_ready;
#pragma omp parallel num_threads(3)
    {
        int me = omp_get_thread_num();
        long seen = value;
#pragma omp barrier
        if (me == 0) {
#pragma omp critical(inner)
            value = 42;
        }
        while (me > 0 && !seen) {
#pragma omp critical(outer)
            if (me == 1) {
#pragma omp critical(inner)
                seen = is_ready = value;
            } else {
                seen = is_ready;
            }
        }
        if (me == 2) printf("relayed: %ld\n", value);
    }
}

static void locks(void) {
    omp_lock_t bins[BINS], held;
    omp_nest_lock_t nestable;
    for (int bin = 0; bin < BINS; bin++) omp_init_lock(&bins[bin]);
    omp_init_lock(&held);
    omp_init_nest_lock(&nestable);
    omp_set_lock(&held);
#pragma omp parallel
    {
        CHECK(omp_get_thread_num() == 0 || !omp_test_lock(&held));
        for (int round = 0; round < ROUNDS; round++) {
            int bin = (round + omp_get_thread_num()) % BINS;
            if (round % 2 || !omp_test_lock(&bins[bin])) omp_set_lock(&bins[bin]);
            results[bin] += round;
            omp_unset_lock(&bins[bin]);
        }
        omp_set_nest_lock(&nestable);
        omp_set_nest_lock(&nestable);
        CHECK(omp_test_nest_lock(&nestable) == 3);
#pragma omp task if (0) shared(nestable)
        CHECK(!omp_test_nest_lock(&nestable));
        for (int depth = 3; depth > 0; depth--) {
            results[BINS] += depth;
            omp_unset_nest_lock(&nestable);
        }
    }
    omp_unset_lock(&held);
    omp_destroy_lock(&held);
    omp_destroy_nest_lock(&nestable);
    report("locks", results, MOST_THREADS);
}

static void reductions(void) {
    long sum = 1, most = 0;
    double least = 1e9;
    double complex phase = 0;
    long double wide = 0;
#pragma omp parallel for reduction(+ : sum, phase, results[:BINS]) reduction(max : most) reduction(min : least)
    for (int i = 1; i < 1000; i++) {
        sum += i, phase += i * I, results[i % BINS] += i;
        if (i * 7 % 501 > most) most = i * 7 % 501;
        if (1.0 / i < least) least = 1.0 / i;
    }
#pragma omp parallel
#pragma omp atomic
    wide += 0.5;
    printf("%ld %ld %g %g %Lg\n", sum, most, least, cimag(phase), wide);
    report("reductions", results, MOST_THREADS);
}

/* The compiler makes atomic instructions of these, with no call. */
static void atomics(void) {
    static int is_ready, message;
    double sum = 0, halves = 0;
    long tickets = 0, next = 0;
#pragma omp parallel
    {
#pragma omp for reduction(+ : sum)
        for (int i = 0; i < 100; i++) sum += i;
#pragma omp for reduction(+ : tickets)
        for (int i = 0; i < 12; i++) {
            long ticket;
#pragma omp atomic capture
            ticket = next++;
#pragma omp atomic
            halves += sum / 2;
            tickets += 1 << ticket;
        }
        if (omp_get_thread_num() == 1) {
            message = 17;
#pragma omp flush
            is_ready = 1;
#pragma omp flush
        }
        for (int has_seen = omp_get_thread_num() != 0; !has_seen; usleep(100)) {
#pragma omp atomic read
            has_seen = is_ready;
        }
#pragma omp flush
#pragma omp master
        printf("%g %g %lx %d\n", sum, halves, tickets, message);
    }
}

int main(void) {
    sections_and_single();
    critical_passes_on_everything();
    a_lock_passes_on_what_an_inner_one_showed();
    locks();
    reductions();
    atomics();
    return 0;
}
