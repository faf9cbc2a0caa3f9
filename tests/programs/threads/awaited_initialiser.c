/* A thread runs an initialiser within a section, and then waits there for another thread, which needs that initialiser first.
 *
 * awaited_initialiser lock|semaphore|pipe|sleep|spin|fence|initialiser [dies] */
#include "common.h"
#include <semaphore.h>
#include <signal.h>
#include <stdatomic.h>

static pthread_mutex_t own = PTHREAD_MUTEX_INITIALIZER, others = PTHREAD_MUTEX_INITIALIZER;
static pthread_once_t once = PTHREAD_ONCE_INIT, others_once = PTHREAD_ONCE_INIT;
static sem_t answered;
static atomic_int has_answered;
static int table, others_table, ready[2], begun[2], answer[2], dies;
static const char *manner;

static int is(const char *name) { return !strcmp(manner, name); }
static void tell(int *pipe) { CHECK(write(pipe[1], "", 1) == 1); }
static void hear(int *pipe) { CHECK(read(pipe[0], (char[1]){}, 1) == 1); }
static void fill(void) { table = 7, tell(begun); }
static void fill_others(void) { others_table = 8, tell(ready), hear(begun); }

static void *hold(void *unused) {
    hear(ready);
    pthread_mutex_lock(&own);
    pthread_once(&once, fill);
    if (is("lock")) pthread_mutex_lock(&others), pthread_mutex_unlock(&others);
    if (is("semaphore")) sem_wait(&answered);
    if (is("pipe")) hear(answer);
    if (is("initialiser")) pthread_once(&others_once, fill_others);
    if (is("sleep")) while (!has_answered) usleep(1000);
    if (is("spin")) while (!has_answered) {}
    if (is("fence")) while (!has_answered) atomic_thread_fence(memory_order_seq_cst);
    if (dies) raise(SIGKILL);
    pthread_mutex_unlock(&own);
    return unused;
}

static void *reply(void *unused) {
    pthread_mutex_lock(&others);
    pthread_once(&others_once, fill_others);
    pthread_once(&once, fill);
    CHECK(table == 7);
    has_answered = 1;
    pthread_mutex_unlock(&others);
    sem_post(&answered), tell(answer);
    return unused;
}

int main(int argc, char **argv) {
    handle_deaths();
    manner = argv[1], dies = argc > 2;
    CHECK(!pipe(ready) && !pipe(begun) && !pipe(answer) && !sem_init(&answered, 0, 0));
    pthread_t holder = start(hold, NULL), other = start(reply, NULL);
    pthread_join(holder, NULL), finish(other);
    pthread_mutex_lock(&own);
    printf("%d %d\n", table, others_table);
}
