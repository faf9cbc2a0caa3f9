// What the lock benchmarks share: --threads threads repeat one step of the chosen --work for --seconds, or --steps times each.
//
// The last line is JSON. "busiest" counts the sections of the lock that had the most, whose pace sets the job's.
// "wait" is the time until a step had all its locks, "held" from then until it began to unlock, and "unlock" the rest.
// Those times come from the processor's counter, which costs a section no call. Their percentiles are right to 5%.
#pragma once
#include "common.h"

static long work = 1, threads = 8, seconds = 2, steps, seed = 1;
#define COMMON_OPTIONS {"--work", &work}, {"--threads", &threads}, {"--seconds", &seconds}, {"--steps", &steps}, {"--seed", &seed}

enum { WAIT, HELD, UNLOCK, PARTS };
enum { PER_OCTAVE = 8, BUCKETS = 27 * PER_OCTAVE };  // from 1 us to two minutes

typedef struct { double total_us; uint32_t counts[BUCKETS]; } Times;
typedef struct { long number, sections, errors; uint64_t dice; double ticks_per_us, seconds; Times times[PARTS]; } Thread;

// `end` checks what the threads have left, adds to `final_errors`, and gives the sections that it shows.
typedef struct { const char *name; void (*begin)(void), (*step)(Thread *); long (*end)(long *busiest); } Work;

static long final_errors;
static const Work *chosen;
static pthread_barrier_t start;
static Thread *finished;

static inline uint64_t roll(Thread *t, uint64_t sides) { return (hash(t->dice++) >> 8) % sides; }

static inline uint64_t ticks(void) {
    __asm__ volatile("" ::: "memory");
    uint64_t count = __builtin_ia32_rdtsc();
    __asm__ volatile("" ::: "memory");
    return count;
}

// The wall clock is each machine's own, and is never set forward to another thread's.
static double measure_ticks_per_us(void) {
    struct timespec from, to;
    clock_gettime(CLOCK_REALTIME, &from);
    uint64_t first = ticks();
    nanosleep(&(struct timespec){.tv_nsec = 50000000}, NULL);
    clock_gettime(CLOCK_REALTIME, &to);
    return (ticks() - first) / ((to.tv_sec - from.tv_sec) * 1e6 + (to.tv_nsec - from.tv_nsec) / 1e3);
}

// Call it after the last unlock. A span in which the thread moved to another machine's counter falls outside the buckets.
static void count_sections(Thread *t, long sections, uint64_t asked, uint64_t granted, uint64_t done) {
    uint64_t spans[PARTS] = {granted - asked, done - granted, ticks() - done};
    t->sections += sections;
    for (int part = 0; part < PARTS; part++) {
        double us = spans[part] / t->ticks_per_us, bucket = PER_OCTAVE * log2(fmax(us, 1));
        if (bucket < BUCKETS) t->times[part].counts[(int)bucket]++, t->times[part].total_us += us;
    }
}

static void *labour(void *number) {
    Thread t = {(long)number, .dice = hash(seed * 100003 + (long)number), .ticks_per_us = measure_ticks_per_us()};
    pthread_barrier_wait(&start);
    double began = now();
    for (long step = 0; steps ? step < steps : now() - began < seconds; step++) chosen->step(&t);
    pthread_barrier_wait(&start);
    t.seconds = now() - began;
    finished[t.number] = t;
    return NULL;
}

static double percentile_ms(const Times *times, long count, double share) {
    int bucket = 0;
    for (long below = times->counts[0]; below < count * share;) below += times->counts[++bucket];
    return exp2((bucket + 0.5) / PER_OCTAVE) / 1e3;
}

static void print_times(int part, const char *name) {
    Times all = {0};
    long count = 0;
    for (Thread *t = finished; t < finished + threads; t++) {
        all.total_us += t->times[part].total_us;
        for (int i = 0; i < BUCKETS; i++) all.counts[i] += t->times[part].counts[i], count += t->times[part].counts[i];
    }
    printf(",\"%s_mean_ms\":%.3f,\"%s_p50_ms\":%.3f,\"%s_p99_ms\":%.3f", name, all.total_us / 1e3 / fmax(count, 1), name,
           percentile_ms(&all, count, 0.5), name, percentile_ms(&all, count, 0.99));
}

// Gives the program's exit status.
static int run_work(const Work *works, long count) {
    require(1 <= work && work <= count && threads > 0, "there is no such --work, or no thread");
    chosen = &works[work - 1];
    chosen->begin();
    finished = zeroed(threads, sizeof *finished);
    pthread_barrier_init(&start, NULL, threads);

    run_threads(threads, labour);

    long busiest = 0, counted = chosen->end(&busiest), sections = 0;
    double longest = 0;
    for (Thread *t = finished; t < finished + threads; t++)
        sections += t->sections, final_errors += t->errors, longest = fmax(longest, t->seconds);
    int ok = !final_errors && counted == sections;
    printf("{\"ok\":%s,\"work\":\"%s\",\"seconds\":%.2f,\"sections\":%ld,\"sections_per_s\":%.0f,\"busiest\":%ld",
           ok ? "true" : "false", chosen->name, longest, sections, sections / longest, busiest);
    print_times(WAIT, "wait"), print_times(HELD, "held"), print_times(UNLOCK, "unlock");
    printf("}\n");
    return !ok;
}
