/* Every schedule, with loops of every type and direction, collapsed and ordered. */
#include "common.h"

#include <limits.h>

enum { COUNT = 1003, ORDERED = 23 };
static long visits[COUNT], order[ORDERED];
static volatile long count = COUNT;

/* Each loop runs twice, since the first run of a dynamic one decides how the next is scheduled. */
#define EVERY_LOOP(...)                                                                      \
    for (int round = 0; round < 2; round++) {                                                \
        long last = 0;                                                                       \
        unsigned long long top = ULLONG_MAX - count % 2;                                     \
        PRAGMA(omp parallel for schedule(__VA_ARGS__))                                       \
        for (long i = 0; i < COUNT; i++) visits[i] += i;                                     \
        PRAGMA(omp parallel) {                                                               \
            PRAGMA(omp for schedule(__VA_ARGS__) lastprivate(last))                          \
            for (long i = count - 1; i > -count; i -= 5) visits[labs(i)] += 2, last = i;     \
            PRAGMA(omp for schedule(__VA_ARGS__))                                            \
            for (unsigned long long i = top - count; i < top; i++) visits[top - 1 - i] *= 3; \
            PRAGMA(omp for schedule(__VA_ARGS__))                                            \
            for (unsigned long long i = top; i > top - count; i -= 5) visits[top - i] += 7;  \
            PRAGMA(omp for schedule(__VA_ARGS__) nowait)                                     \
            for (long i = count; i < 5; i++) abort();                                        \
            PRAGMA(omp for schedule(__VA_ARGS__) collapse(2))                                \
            for (long i = 0; i < count / 17; i++)                                            \
                for (int j = 0; j < 17; j++) visits[17 * i + j] += j;                        \
        }                                                                                    \
        visits[0] += last;                                                                   \
        report(#__VA_ARGS__, visits, COUNT);                                                 \
    }

/* Each ordered block reads what its predecessor wrote before its own. Some iterations have none. */
#define ORDERED_LOOP(type, ...)                                 \
    do {                                                        \
        int placed = 0;                                         \
        type previous = 0, end = count - COUNT + ORDERED;       \
        PRAGMA(omp parallel for ordered schedule(__VA_ARGS__))  \
        for (type i = 0; i < end; i++) {                        \
            visits[i] = 10 * i;                                 \
            if (i % 5 == 4) continue;                           \
            PRAGMA(omp ordered)                                 \
            order[placed++] = visits[previous], previous = i;   \
        }                                                       \
        report("ordered " #__VA_ARGS__, order, ORDERED);        \
        memset(visits, 0, sizeof visits);                       \
    } while (0)

static void schedules(void) {
    EVERY_LOOP(static);
    EVERY_LOOP(static, 7);
    EVERY_LOOP(dynamic);
    EVERY_LOOP(monotonic : dynamic, 16);
    EVERY_LOOP(guided);
    EVERY_LOOP(monotonic : guided, 400);
    EVERY_LOOP(auto);
    for (omp_sched_t kind = omp_sched_static; kind <= omp_sched_auto; kind++) {
        omp_set_schedule(kind, 9);
        EVERY_LOOP(runtime);
    }
}

static void ordered(void) {
    ORDERED_LOOP(long, static);
    ORDERED_LOOP(long, static, 2);
    ORDERED_LOOP(long, dynamic);
    ORDERED_LOOP(unsigned long long, guided, 3);
    ORDERED_LOOP(unsigned long long, runtime);
#pragma omp parallel
    for (int round = 0; round < 3; round++) {
#pragma omp for ordered schedule(dynamic) nowait
        for (int i = 0; i < 2 + round; i++) {
#pragma omp ordered
            order[round] = 10 * order[round] + i;
        }
    }
    report("ordered nowait", order, ORDERED);
}

/* A static schedule says which thread runs what, also when it is chosen as the program runs. */
static void placement(void) {
    for (int chunk = 0; chunk < 8; chunk += 7) {
        omp_set_schedule(omp_sched_static, chunk);
#pragma omp parallel for schedule(runtime)
        for (long i = 0; i < count; i++) visits[i] = omp_get_thread_num();
        report("placement", visits, COUNT);
    }
}

static void dependences(void) {
#pragma omp parallel for ordered(1) schedule(dynamic)
    for (long i = 1; i < count; i++) {
#pragma omp ordered depend(sink : i - 1)
        visits[i] = visits[i - 1] + i;
#pragma omp ordered depend(source)
    }
    report("doacross", visits, COUNT);

    long sum = 0;
#pragma omp parallel
    for (int round = 0; round < 2; round++) {
#pragma omp for reduction(inscan, + : sum)
        for (long i = 0; i < count; i++) {
            sum += i;
#pragma omp scan inclusive(sum)
            visits[i] += sum;
        }
    }
    report("scan", visits, COUNT);

    long found = -1;
#pragma omp parallel
#pragma omp for schedule(dynamic) lastprivate(conditional : found)
    for (long i = 0; i < count; i++)
        if (i % 400 == 3) found = i;
    printf("conditional: %ld\n", found);
}

int main(void) {
    schedules();
    ordered();
    placement();
    dependences();
    return 0;
}
