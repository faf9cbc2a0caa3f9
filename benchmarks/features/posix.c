// The features of POSIX threads or, with -DRANKS, of ranks. table.py runs it.
#include "features.h"
#include <semaphore.h>
#include <stdatomic.h>

static struct {
    pthread_barrier_t barrier;
    pthread_mutex_t mutex;
    pthread_rwlock_t rwlock;
    pthread_cond_t changed;
    sem_t turns[WORKERS];
    long turn, count;
    atomic_long atomic_count;
    double seconds;
    struct {
        _Alignas(4096) pthread_mutex_t mutex;
        long count;
        atomic_long atomic_count;
    } own[WORKERS];
    float image[CELLS];
} *shared;

static void meet(void) { pthread_barrier_wait(&shared->barrier); }
static void barrier(int me __attribute__((unused))) { meet(); }
static void atomic(int me) { shared->atomic_count += me + 1; }
static void atomic_own(int me) { shared->own[me].atomic_count++; }

static void mutex(int me) {
    pthread_mutex_lock(&shared->mutex);
    shared->count += me + 1;
    pthread_mutex_unlock(&shared->mutex);
}

static void mutex_own(int me) {
    pthread_mutex_lock(&shared->own[me].mutex);
    shared->own[me].count++;
    pthread_mutex_unlock(&shared->own[me].mutex);
}

static void read_lock(int me) {
    pthread_rwlock_rdlock(&shared->rwlock);
    shared->own[me].count += shared->count;
    pthread_rwlock_unlock(&shared->rwlock);
}

static void reduce_array(int me) {
    pthread_mutex_lock(&shared->mutex);
    for (long cell = 0; cell < CELLS; cell++) shared->image[cell] += 0.3f + me;
    pthread_mutex_unlock(&shared->mutex);
    meet();
}

static void condition(int me) {
    pthread_mutex_lock(&shared->mutex);
    while (shared->turn % WORKERS != me) pthread_cond_wait(&shared->changed, &shared->mutex);
    shared->turn++;
    pthread_cond_broadcast(&shared->changed);
    pthread_mutex_unlock(&shared->mutex);
}

static void semaphore(int me) {
    sem_wait(&shared->turns[me]);
    sem_post(&shared->turns[(me + 1) % WORKERS]);
}

static const Feature *chosen, features[] = {
    FEATURE(barrier),      FEATURE(mutex),     FEATURE(mutex_own), FEATURE(read_lock), FEATURE(atomic), FEATURE(atomic_own),
    FEATURE(reduce_array), FEATURE(condition), FEATURE(semaphore), COMMON_FEATURES,    {0}};

static void set_up(void) {
    pthread_barrier_init(&shared->barrier, NULL, WORKERS);
    for (int worker = 0; worker < WORKERS; worker++) sem_init(&shared->turns[worker], 0, worker == 0);
}

static void *work(void *me) {
    measure(chosen, (long)me, &shared->seconds);
    return NULL;
}

#ifdef RANKS
#include <lockclock.h>

int main(int argc, char **argv) {
    chosen = choose(argc, argv, features);
    shared = lockclock_region("shared", sizeof *shared);
    if (lockclock_rank() == 0) set_up();
    lockclock_barrier();
    work((void *)(long)lockclock_rank());
}
#else
int main(int argc, char **argv) {
    static __typeof__(*shared) global;
    chosen = choose(argc, argv, features), shared = &global;
    set_up();
    run_threads(WORKERS, work);
}
#endif
