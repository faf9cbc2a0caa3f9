/* An OpenMP team that makes relaxed updates, which may be posted, and then tells one thread so in every possible way.
 *
 *     tallies ways=becnlmirfsodwtgpq words=300
 *
 * Whoever has heard from all reads the sums by plain loads. The ways are a barrier (b), the region's end (e), a `critical` that
 * looks (c) or only counts (n), an OpenMP lock (l), a mutex (m), a thread's own mutex around the updates (i), a release (r), a
 * flush and a relaxed update (f), a semaphore (s), `ordered` (o), `depend(source)` (d), a read-write lock (w), and tasks
 * that end before a `taskwait` (t), the end of a `taskgroup` (g), a task that depends on them (p) or a barrier (q).
 */
#include "client.h"
#include <omp.h>
#include <semaphore.h>

enum { MOST = 256, PLACES = 3, MOST_WORDS = 20000, WARM_UPS = 40 };

#ifndef BOASTFUL
#define BOASTFUL 0
#endif

struct sums {
    uint64_t wide, bits;
    double real;
    uint32_t narrow;
    float small;
};

static struct sums global[MOST_WORDS], *places[PLACES];
static struct worker members[MOST];
static struct {
    _Alignas(PAGE) pthread_mutex_t lock;
    long step;
} desks[MOST];
static _Alignas(PAGE) long heard;
static _Alignas(PAGE) pthread_mutex_t mutex;
static pthread_rwlock_t readers;
static omp_lock_t lock;
static sem_t semaphore;
static char tokens[MOST];
static long words, seed;

static struct sums *place_of(long step) { return places[mix(seed + 1, step) % PLACES]; }
static long count_of(long step) { return 1 + mix(seed + 2, step) % (mix(seed + 3, step) % 4 ? 6 : words); }
static long share(long step, int thread, long at) { return mix(step, thread * MOST_WORDS + at) % 1000; }

static __attribute__((noinline)) void update(long step, int thread) {
    struct sums *sums = place_of(step);
    for (long at = BOASTFUL && step == 20, count = count_of(step); at < count; at++) {
        long amount = share(step, thread, at);
#pragma omp atomic
        sums[at].wide += amount << 30;
#pragma omp atomic
        sums[at].bits ^= amount;
#pragma omp atomic
        sums[at].real -= (double)amount;
#pragma omp atomic
        sums[at].small += (float)amount;
        __atomic_fetch_sub(&sums[at].narrow, amount, __ATOMIC_RELAXED);
    }
}

/* It leaves zeroes, so an update that comes late, or twice, shows in another step. */
static void check(long step, char way) {
    struct sums *sums = place_of(step);
    for (long at = 0, count = count_of(step); at < count; at++) {
        long total = 0, bits = 0;
        for (int thread = 0; thread < workers; thread++) total += share(step, thread, at), bits ^= share(step, thread, at);
        struct sums wanted = {total << 30, bits, -total, -total, total};
        REQUIRE(&members[omp_get_thread_num()], !memcmp(&sums[at], &wanted, sizeof wanted),
                "atomics sum %ld of %ld in step %ld, by way %c, is %lu and %.0f, not %ld", at, count, step, way,
                sums[at].wide >> 30, sums[at].small, total);
        sums[at] = (struct sums){0};
    }
}

/* Returns whether this thread has heard from all. */
static int tell(long step, char way, int thread) {
    int listens = thread == (int)(mix(seed + 4, step) % workers);
    long seen = 0;
    switch (way) {
    case 'c':
#pragma omp critical
        seen = ++heard;
        break;
    case 'n':
#pragma omp critical(counting)
        heard++;
        while (listens && seen < workers) {
#pragma omp critical(counting)
            seen = heard;
        }
        break;
    case 'l': omp_set_lock(&lock), seen = ++heard, omp_unset_lock(&lock); break;
    case 'm': pthread_mutex_lock(&mutex), seen = ++heard, pthread_mutex_unlock(&mutex); break;
    case 'w': pthread_rwlock_wrlock(&readers), seen = ++heard, pthread_rwlock_unlock(&readers); break;
    case 'r': seen = __atomic_add_fetch(&heard, 1, __ATOMIC_ACQ_REL); break;
    case 'f':
        __atomic_thread_fence(__ATOMIC_RELEASE);
        __atomic_fetch_add(&heard, 1, __ATOMIC_RELAXED);
        while (listens && seen < workers) seen = __atomic_load_n(&heard, __ATOMIC_ACQUIRE);
        break;
    case 's':
        sem_post(&semaphore);
        while (listens && seen < workers) seen += !sem_wait(&semaphore);
        break;
    case 'i':
        while (listens && seen < workers) {
            pthread_mutex_t *desk = &desks[seen].lock;
            pthread_mutex_lock(desk), seen += desks[seen].step == step, pthread_mutex_unlock(desk);
        }
        break;
    case 'b':;
#pragma omp barrier
        return listens;
    }
    return seen == workers;
}

static void update_at_desk(long step, int thread) {
    for (int turn = WARM_UPS; turn--;) {
        pthread_mutex_lock(&desks[thread].lock);
        if (!turn) update(step, thread), desks[thread].step = step;
        pthread_mutex_unlock(&desks[thread].lock);
    }
}

static void update_in_order(long step, char way) {
    if (way == 'o') {
#pragma omp for ordered schedule(static, 1) nowait
        for (int turn = 0; turn < workers; turn++) {
            update(step, turn);
#pragma omp ordered
            if (turn == workers - 1) check(step, way);
        }
    } else {
#pragma omp for ordered(1) schedule(static, 1) nowait
        for (int turn = 0; turn < workers; turn++) {
            update(step, turn);
#pragma omp ordered depend(sink : turn - 1)
            if (turn == workers - 1) check(step, way);
#pragma omp ordered depend(source)
        }
    }
}

static void update_in_tasks(long step, char way) {
#pragma omp taskgroup
    {
        for (int turn = 0; turn < workers && way != 'q'; turn++) {
#pragma omp task depend(out : tokens[turn])
            usleep(2000), update(step, turn);
        }
        if (way == 't') {
#pragma omp taskwait
            check(step, way);
        } else if (way == 'p') {
#pragma omp task depend(iterator(turn = 0 : workers), in : tokens[turn])
            check(step, way);
        }
    }
    if (way == 'g') check(step, way);
    for (int turn = 0; turn < workers && way == 'q'; turn++) {
#pragma omp task
        usleep(2000), update(step, turn);
    }
}

static void take_step(long step, char way) {
    int thread = omp_get_thread_num();
    if (strchr("od", way)) return update_in_order(step, way);
    if (!strchr("tgpq", way)) (way == 'i' ? update_at_desk : update)(step, thread);
    else if (thread == step % workers) update_in_tasks(step, way);
    if (tell(step, way == 'q' ? 'b' : way, thread)) check(step, way);
}

int main(int count, char **arguments) {
    struct sums local[MOST_WORDS] = {0};
    (void)count, configure(arguments);
    const char *ways = setting("ways", "becnlmirfsodwtgpq");
    words = atol(setting("words", "300")), seed = atol(setting("job_seed", "0")) << 8;
    if (workers > MOST || words > MOST_WORDS) return fputs("too many threads or words\n", stderr), 2;
    places[0] = global, places[1] = local, places[2] = shared("sums", sizeof local, 0);
    omp_init_lock(&lock), sem_init(&semaphore, 0, 0), omp_set_num_threads(workers);
#pragma omp parallel
    members[omp_get_thread_num()] = enrol(omp_get_thread_num());
    long step = 1;
    for (; !tick(members); step++, heard = 0) {
        char way = ways[mix(seed, step) % strlen(ways)];
#pragma omp parallel
        take_step(step, way);
        if (way == 'e') check(step, way);
    }
#pragma omp parallel
    record(&members[omp_get_thread_num()], "K tallies %ld\nK audits 1\nE\n", step - 1);
}
