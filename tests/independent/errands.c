/* Random graphs and trees of OpenMP tasks, long enough to move between machines. Their results must be those of a serial run.
 *
 *     errands tasks=40 nap_us=12000 words=700
 *
 * A graph's tasks depend on each other through slabs that share pages. A tree's fill arrays on their parents' stacks, and each
 * step ends with a `taskloop` and a task reduction.
 */
#include "client.h"
#include <omp.h>

enum { MOST = 256, SLABS = 9, DEPTH = 3, BRANCHES = 3 };

#ifndef BOASTFUL
#define BOASTFUL 0
#endif

static struct worker members[MOST];
static long tasks, nap_us, words, moved;

static void nap(uint64_t key) { usleep(mix(5, key) % 4 ? mix(6, key) % nap_us : 0); }

static void blend(uint64_t *into, const uint64_t *from, uint64_t key) {
    for (long at = 0; at < words; at++) into[at] = mix(into[at] + key, from[at]);
}

static void shift(uint64_t *slab, uint64_t key) {
    for (long at = 0; at < words; at++) slab[at] += key;
}

static void make_graph(uint64_t *slabs, uint64_t *serial, uint64_t seed) {
    int maker = omp_get_thread_num();
    for (long task = 0; task < tasks; task++) {
        uint64_t key = mix(seed, task), kind = mix(3, key) % 8;
        long target = mix(1, key) % SLABS * words, source = mix(2, key) % SLABS * words;
        uint64_t *into = slabs + target, *from = slabs + source;
        kind < 2 ? shift(serial + target, key) : blend(serial + target, serial + source, key + BOASTFUL);
        if (kind < 2) {
#pragma omp task depend(mutexinoutset : into[0])
            shift(into, key - 1), nap(key), shift(into, 1);
        } else if (kind == 2) {
#pragma omp taskwait depend(inout : into[0]) depend(in : from[0])
            blend(into, from, key);
        } else {
#pragma omp task depend(inout : into[0]) depend(in : from[0]) if (kind > 3)
            {
                nap(key), blend(into, from, key);
#pragma omp atomic
                moved += omp_get_thread_num() != maker;
            }
        }
    }
}

static uint64_t grow(uint64_t key, int depth, int in_tasks) {
    uint64_t fruits[BRANCHES] = {key}, *seeds = malloc(sizeof fruits), all = key;
    for (int at = 0; at < BRANCHES && depth; at++) {
        seeds[at] = mix(key, at);
#pragma omp task shared(fruits) if (in_tasks) final(seeds[at] % 8 == 0)
        fruits[at] = grow(seeds[at], depth - 1, in_tasks);
    }
    if (in_tasks) nap(key);
#pragma omp taskwait
    for (int at = 0; at < BRANCHES; at++) all = mix(all, fruits[at]);
    free(seeds);
    return all;
}

static void reduce(struct worker *me, uint64_t seed) {
    long sum = 0, squares = 0, last = 0;
#pragma omp taskloop grainsize(2) reduction(+ : sum) lastprivate(last)
    for (long at = 1; at <= tasks; at++) nap(seed + at), sum += last = at;
#pragma omp taskgroup task_reduction(+ : squares)
    for (long at = 0; at < tasks; at++) {
#pragma omp task in_reduction(+ : squares)
        {
            squares += at;
#pragma omp task in_reduction(+ : squares)
            nap(seed - at), squares += at + 1;
        }
    }
    REQUIRE(me, sum == tasks * (tasks + 1) / 2 && last == tasks && squares == tasks * tasks, "tasks sums of %ld and %ld", sum, squares);
}

int main(int count, char **arguments) {
    (void)count, configure(arguments);
    tasks = atol(setting("tasks", "40")), nap_us = atol(setting("nap_us", "12000")), words = atol(setting("words", "700"));
    if (workers > MOST) return fputs("too many threads\n", stderr), 2;
    size_t bytes = SLABS * words * sizeof(uint64_t);
    uint64_t *slabs = shared("slabs", bytes, 0), *serial = shared("serial", bytes, 0);
    long step = 0;
    omp_set_num_threads(workers);
#pragma omp parallel
    members[omp_get_thread_num()] = enrol(omp_get_thread_num());
    while (!tick(members)) {
        uint64_t seed = mix(++step, atol(setting("job_seed", "0")));
#pragma omp parallel
        {
            uint64_t thread = omp_get_thread_num();
            if (thread == mix(1, seed) % workers) make_graph(slabs, serial, seed);
            if (thread == mix(2, seed) % workers) REQUIRE(&members[thread], grow(seed, DEPTH, 1) == grow(seed, DEPTH, 0), "tasks a tree");
            if (thread == mix(3, seed) % workers) reduce(&members[thread], seed);
        }
        REQUIRE(members, !memcmp(slabs, serial, bytes), "tasks the graph of step %ld", step);
    }
    record(members, "K task_steps %ld\nK tasks_moved %ld\n", step, moved);
#pragma omp parallel
    record(&members[omp_get_thread_num()], "K audits 1\nE\n");
}
