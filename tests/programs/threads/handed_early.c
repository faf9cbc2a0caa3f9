/* Under `continue`: a thread posts a semaphore within its section, and another uses what that holds back. */
#include "stories.h"
#include <semaphore.h>
#include <stdatomic.h>

void lockclock_handles_deaths(void) __attribute__((weak));

enum { OLD = 111, QUEUED = 222, TAKEN = 333 };

static struct { volatile long state; atomic_int references; } *job;
static pthread_mutex_t table = PTHREAD_MUTEX_INITIALIZER;
static sem_t queued;

static void *dispatch(void *unused) {
    pthread_mutex_lock(&table);
    job->state = QUEUED, atomic_init(&job->references, 2);
    sem_post(&queued);
    await_cue("taken");
    if (is("count")) usleep(500000), job->references--;
    pthread_mutex_unlock(&table);
    return unused;
}

static void *take(void *unused) {
    sem_wait(&queued);
    if (is("count")) cue("taken"), job->references--;
    else job->state = TAKEN, *(volatile int *)0 = 0;
    return unused;
}

int main(int argc, char **argv) {
    begin(argc, argv);
    if (lockclock_handles_deaths) lockclock_handles_deaths();
    sem_init(&queued, 0, 0);
    job = calloc(1, sizeof *job), job->state = OLD;
    pthread_t dispatcher = start(dispatch, NULL), taker = start(take, NULL);
    pthread_join(taker, NULL);
    if (is("crash")) cue("taken");
    finish(dispatcher);
    pthread_mutex_lock(&table);
    CHECK(is("count") ? job->references == 0 : job->state != OLD);
    pthread_mutex_unlock(&table);
}
