/* A thread makes one call between the two halves of a transfer. The first argument names the call, and the second says
   whether the thread then "dies" or "lives". Whoever the call hands over to reads the first account, without its lock. */
#include "common.h"
#include <dlfcn.h>
#include <semaphore.h>
#include <signal.h>

static pthread_mutex_t bank = PTHREAD_MUTEX_INITIALIZER, queue = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static pthread_once_t once = PTHREAD_ONCE_INIT;
static pthread_barrier_t barrier;
static sem_t told, answered;
static const char *call;
static int dies, is_waiting, is_queued, has_started;
/* Neighbours within one word, on the page of all the above. */
static volatile struct { _Alignas(8) short from, beside; int to; } accounts = {100, 7, 100};
static volatile long seen;
static int flag;
static pthread_t reader;

static int is(const char *name) { return !strcmp(call, name); }

static void initialise(void) { has_started = 1; }

/* The mover waits for the first read, so a reader that waited for the whole page would wait for ever. */
static void *read_accounts(void *unused) {
    if (is("post")) sem_wait(&told);
    if (is("barrier")) pthread_barrier_wait(&barrier);
    if (is("atomic")) while (!__atomic_fetch_add(&flag, 0, __ATOMIC_SEQ_CST)) usleep(1000);
    if (is("queue")) {
        pthread_mutex_lock(&queue);
        for (is_waiting = 1; !is_queued;) pthread_cond_wait(&changed, &queue);
        pthread_mutex_unlock(&queue);
    }
    CHECK(accounts.beside == 7);
    sem_post(&answered);
    seen = accounts.from;
    return unused;
}

static void *move(void *unused) {
    for (int ready = !is("queue"); !ready; pthread_mutex_unlock(&queue)) pthread_mutex_lock(&queue), ready = is_waiting;
    pthread_mutex_lock(&bank);
    accounts.from -= 5;
    if (is("post")) sem_post(&told);
    if (is("barrier")) pthread_barrier_wait(&barrier);
    if (is("atomic")) __atomic_fetch_add(&flag, 1, __ATOMIC_SEQ_CST);
    if (is("create")) reader = start(read_accounts, NULL);
    if (is("queue")) pthread_mutex_lock(&queue), is_queued = 1, pthread_cond_signal(&changed), pthread_mutex_unlock(&queue);
    if (is("once")) pthread_once(&once, initialise);
    else if (is("dlopen")) CHECK(dlopen("libresolv.so.2", RTLD_NOW));
    else sem_wait(&answered), usleep(100000);
    if (dies) raise(SIGKILL);
    accounts.to += 5;
    pthread_mutex_unlock(&bank);
    return unused;
}

int main(int count, char **arguments) {
    CHECK(count == 3);
    handle_deaths();
    call = arguments[1], dies = !strcmp(arguments[2], "dies");
    pthread_barrier_init(&barrier, NULL, 2);
    int has_reader = !is("once") && !is("dlopen") && !(is("create") && dies);
    if (has_reader && !is("create")) reader = start(read_accounts, NULL);
    CHECK(pthread_join(start(move, NULL), NULL) == (dies ? EOWNERDEAD : 0));
    if (has_reader) finish(reader);
    CHECK(!has_reader || seen == (dies ? 100 : 95));
    pthread_mutex_lock(&bank);
    printf("%d %d\n", accounts.from, accounts.to);
    pthread_mutex_unlock(&bank);
    return 0;
}
