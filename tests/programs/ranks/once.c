/* pthread_once on words in a region. */
#include "check.h"
#include <semaphore.h>

enum { TABLES = 16, THREADS = 4, USES = 200000 };

static struct {
    struct { pthread_once_t once; int fillings; } tables[TABLES];
    pthread_mutex_t mutex;
    int is_ready, is_seen;
    sem_t arrivals[2];
    pthread_barrier_t barrier;
    char apart[2 * PAGE];
    volatile int result;
} *shared;
static __thread int wanted;

static void fill(void) { shared->tables[wanted].fillings++; }

static void *use_tables(void *unused) {
    for (int use = 0; use < USES; use++) {
        wanted = use % TABLES;
        OK(pthread_once(&shared->tables[wanted].once, fill));
        EQUAL(shared->tables[wanted].fillings, 1);
    }
    return unused;
}

static void may_be_called_by_many_threads(void) {
    pthread_t threads[THREADS];
    shared = region("shared", sizeof *shared);
    for (int at = 0; at < THREADS; at++) OK(pthread_create(&threads[at], NULL, use_tables, NULL));
    for (int at = 0; at < THREADS; at++) OK(pthread_join(threads[at], NULL));
}

static void raise_flag(int *flag) {
    OK(pthread_mutex_lock(&shared->mutex));
    *flag = 1;
    OK(pthread_mutex_unlock(&shared->mutex));
}

static void await_flag(int *flag) {
    for (int is_set = 0; !is_set; usleep(1000)) {
        OK(pthread_mutex_lock(&shared->mutex));
        is_set = *flag;
        OK(pthread_mutex_unlock(&shared->mutex));
    }
}

static void announce(void) {
    shared->result = 42;
    raise_flag(&shared->is_ready);
    await_flag(&shared->is_seen);
}

static void a_mutex_passes_on_what_an_initialiser_has_written(void) {
    shared = region("shared", sizeof *shared);
    BARRIER();
    if (rank == 0) return OK(pthread_once(&shared->tables[0].once, announce));
    await_flag(&shared->is_ready);
    int result = shared->result;
    raise_flag(&shared->is_seen);
    EQUAL(result, 42);
}

static _Atomic int stage;

static void await_stage(int wanted_stage) {
    while (stage < wanted_stage) usleep(1000);
}

static void begin_first(void) { stage = 1, await_stage(2); }

/* The other rank is let go while this runs, and has some time to return too early. */
static void end_last(void) {
    stage = 2, await_stage(3);
    CHECK(fclose(fopen("begun", "w")) == 0);
    usleep(300000);
    shared->result = 42;
}

static void *try_and_initialise(void *unused) {
    await_stage(1);
    OK(pthread_mutex_trylock(&shared->mutex));
    OK(pthread_once(&shared->tables[1].once, end_last));
    OK(pthread_mutex_unlock(&shared->mutex));
    return unused;
}

static void two_threads_may_run_initialisers_at_once(void) {
    pthread_t thread;
    shared = region("shared", sizeof *shared);
    BARRIER();
    if (rank == 0) {
        OK(pthread_create(&thread, NULL, try_and_initialise, NULL));
        OK(pthread_once(&shared->tables[0].once, begin_first));
        stage = 3;
        OK(pthread_join(thread, NULL));
    } else {
        while (access("begun", F_OK) != 0) usleep(1000);
        OK(pthread_once(&shared->tables[1].once, abort));
        EQUAL(shared->result, 42);
    }
}

/* The size says how. */
static void meet(void) {
    if (size == 0) OK(sem_post(&shared->arrivals[rank])), OK(sem_wait(&shared->arrivals[!rank]));
    if (size == 1) pthread_barrier_wait(&shared->barrier);
    if (size == 2) BARRIER();
}

static void write_and_meet(void) { shared->result = 42, meet(), meet(); }

static void an_initialiser_meets_another_rank(void) {
    shared = region("shared", sizeof *shared);
    OK(sem_init(&shared->arrivals[rank], 1, 0));
    if (rank == 0) OK(pthread_barrier_init(&shared->barrier, NULL, 2));
    BARRIER();
    if (rank == 0) return OK(pthread_once(&shared->tables[0].once, write_and_meet));
    meet();
    EQUAL(shared->result, 42);
    meet();
}

static int tasks_begun;

static void begin_task(void) { tasks_begun++; }

static void one_word_serves_many_initialisers(void) {
    pthread_once_t *slot = region("slot", sizeof *slot);
    for (int task = 0; task < size; task++) *slot = PTHREAD_ONCE_INIT, OK(pthread_once(slot, begin_task));
    EQUAL(tasks_begun, size);
}

MAIN(CASE(an_initialiser_meets_another_rank), CASE(one_word_serves_many_initialisers),
     CASE(may_be_called_by_many_threads), CASE(two_threads_may_run_initialisers_at_once),
     CASE(a_mutex_passes_on_what_an_initialiser_has_written))
