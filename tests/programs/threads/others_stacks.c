/* Threads use the stacks of threads that are not their ancestors. The first argument names a story. */
#include "stories.h"
#include <semaphore.h>
#include <stdatomic.h>
#include <sys/wait.h>

enum { CELLS = 5000, ROUNDS = 20 };
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER, other_lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_barrier_t pair, all;
static sem_t offered, answered;
static long *offer, *offers[TEAM], payload[CELLS];
static atomic_int is_answered;
static int line[2];

static void fill(long *cells, long first) {
    for (long i = 0; i < CELLS; i++) cells[i] = i % 3 ? first + i : 0;
}

static long sum(const long *cells) {
    long total = 0;
    for (long i = 0; i < CELLS; i++) total += cells[i];
    return total;
}

static void answer_in_handler(int unused) {
    cue("waiting");
    await_cue("answered");
}

static void *do_nothing(void *unused) {
    return unused;
}

/* Lends an array, and is busy in the way that the story names until that has been doubled. */
static void *lend(void *unused) {
    long cells[CELLS];
    char byte;
    fill(cells, 7), offer = cells;
    sem_post(&offered);
    if (is("section")) pthread_mutex_lock(&other_lock), cells[0] = 5;
    if (is("handler")) signal(SIGUSR2, answer_in_handler), raise(SIGUSR2);
    else cue("waiting");
    if (is("creating")) while (!atomic_load(&is_answered)) in_thread(do_nothing);
    if (is("computing")) while (!atomic_load(&is_answered)) {}
    if (is("reading")) CHECK(read(line[0], &byte, 1) == 1);
    if (is("polling") || is("section") || is("forking")) await_cue("answered");
    if (is("barrier")) pthread_barrier_wait(&pair);
    if (is("mutex")) pthread_mutex_lock(&lock), pthread_mutex_unlock(&lock);
    if (is("section")) pthread_mutex_unlock(&other_lock);
    sem_wait(&answered);
    if (is("forking")) {
        pid_t child = fork();
        if (!child) execlp("test", "test", cells[1] == 16 ? "yes" : "", NULL);
        int status;
        CHECK(waitpid(child, &status, 0) == child && status == 0);
    }
    printf("%ld\n", sum(cells));
    return unused;
}

static void *borrow(void *unused) {
    pthread_mutex_lock(&lock), cue("locked");
    sem_wait(&offered), await_cue("waiting"), usleep(20000);
    /* The kernel is the first to use it. */
    if (is("reading")) CHECK(pread(open("/dev/zero", O_RDONLY), offer + 2, sizeof *offer, 0) == sizeof *offer);
    for (long i = 1; i < CELLS; i++) offer[i] *= 2;
    pthread_mutex_unlock(&lock);
    atomic_store(&is_answered, 1), cue("answered");
    CHECK(write(line[1], "x", 1) == 1);
    if (is("barrier")) pthread_barrier_wait(&pair);
    sem_post(&answered);
    return unused;
}

/* All reach each other's stacks at once, while their owners keep storing there. */
static void *exchange(void *number) {
    long cells[CELLS], own = (long)number, total = 0;
    offers[own] = cells;
    for (long round = 0; round < ROUNDS; round++) {
        fill(cells, own + round);
        pthread_barrier_wait(&all);
        for (long i = 0; i < TEAM; i++) total += sum(offers[(own + i) % TEAM]);
        pthread_barrier_wait(&all);
        offers[(own + 1) % TEAM][0] = total;
        pthread_barrier_wait(&all);
        CHECK(cells[0] == total);
    }
    if (own == 0) printf("%ld\n", total);
    pthread_barrier_wait(&all);
    return NULL;
}

/* Each kind of object is the first thing there that some thread uses. */
static struct Objects { pthread_mutex_t lock; pthread_cond_t done; sem_t posts; atomic_long added, flag; long count; } *objects;

static void *use_objects(void *number) {
    struct Objects own = {PTHREAD_MUTEX_INITIALIZER, PTHREAD_COND_INITIALIZER};
    if (!number) sem_init(&own.posts, 0, 0), objects = &own;
    pthread_barrier_wait(&all);
    if (!number) sem_wait(&answered);
    for (long round = 0; round < 3 * ROUNDS; round++) {
        if (round == 1) sem_post(&answered);
        long kind = ((long)number + round) % 3;
        if (kind == 0) pthread_mutex_lock(&objects->lock), objects->count++, pthread_cond_signal(&objects->done), pthread_mutex_unlock(&objects->lock);
        if (kind == 1) atomic_fetch_add(&objects->added, 1);
        if (kind == 2) sem_post(&objects->posts);
    }
    if (!number) {
        for (long i = 0; i < TEAM * ROUNDS; i++) sem_wait(&own.posts);
        pthread_mutex_lock(&own.lock);
        while (own.count < TEAM * ROUNDS) pthread_cond_wait(&own.done, &own.lock);
        pthread_mutex_unlock(&own.lock);
    }
    pthread_barrier_wait(&all);
    if (!number) printf("%ld %ld\n", own.count, atomic_load(&own.added));
    return NULL;
}

/* The owner raises a flag on its own stack before anybody has been there. */
static void *raise_flag(void *unused) {
    struct Objects own = {PTHREAD_MUTEX_INITIALIZER};
    objects = &own, sem_post(&offered);
    fill(payload, 9);
    atomic_store_explicit(&own.flag, 1, memory_order_release);
    cue("raised");
    while (!atomic_load_explicit(&is_answered, memory_order_acquire)) {}
    return unused;
}

static void *see_flag(void *unused) {
    sem_wait(&offered), await_cue("raised");
    while (!atomic_load_explicit(&objects->flag, memory_order_acquire)) {}
    printf("%ld\n", sum(payload));
    atomic_store(&is_answered, 1);
    return unused;
}

static void *lend_briefly(void *number) {
    long cells[CELLS];
    fill(cells, (long)number), offer = cells;
    sem_post(&offered), sem_wait(&answered);
    return (void *)cells[0];
}

int main(int argc, char **argv) {
    begin(argc, argv), handle_deaths();
    pthread_barrier_init(&pair, NULL, 2), pthread_barrier_init(&all, NULL, TEAM);
    sem_init(&offered, 0, 0), sem_init(&answered, 0, 0);
    CHECK(pipe(line) == 0);
    if (is("exchange") || is("objects")) {
        team(is("exchange") ? exchange : use_objects);
    } else if (is("flag")) {
        pthread_t reader = start(see_flag, NULL);
        in_thread(raise_flag), finish(reader);
    } else if (is("generations") || is("large")) {
        /* Later threads have the addresses of stacks that main has mapped. */
        long total = 0;
        for (long i = 0; i < (is("large") ? 3 : 230); i++) {
            pthread_t lender;
            pthread_attr_t attributes;
            pthread_attr_init(&attributes), pthread_attr_setstacksize(&attributes, is("large") ? 900 << 20 : (1 + i % 3) << 20);
            CHECK(pthread_create(&lender, &attributes, lend_briefly, (void *)i) == 0);
            sem_wait(&offered), offer[0] = sum(offer), sem_post(&answered);
            total += (long)finish(lender);
        }
        printf("%ld\n", total);
    } else {
        pthread_t borrower = start(borrow, NULL);
        await_cue("locked"), in_thread(lend), finish(borrower);
    }
    return 0;
}
