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

enum { ROUNDS = 12, WORDS = 4096 };
static volatile long *words;

static void *overwrite(void *unused) {
    char process[32] = "", command[96];
    sem_wait(&queued);
    CHECK(readlink("/proc/self", process, sizeof process - 1) > 0);
    sprintf(command, "(sleep 0.03; kill -9 %s) >/dev/null 2>&1 &", process);
    system(command);
    for (int i = 0; i < WORDS; i++) words[i] = TAKEN;
    for (;;) pause();
    return unused;
}

static void *fill(void *overwriter) {
    pthread_mutex_lock(&table);
    for (int i = 0; i < WORDS; i++) words[i] = QUEUED;
    sem_post(&queued);
    CHECK(pthread_join((pthread_t)overwriter, NULL) == EOWNERDEAD);
    pthread_mutex_unlock(&table);
    return NULL;
}

static void kill_overwriters(void) {
    for (int round = 0; round < ROUNDS; round++) {
        words = malloc(WORDS * sizeof *words);
        for (int i = 0; i < WORDS; i++) words[i] = OLD;
        finish(start(fill, (void *)start(overwrite, NULL)));
        pthread_mutex_lock(&table);
        for (int i = 0; i < WORDS; i++) CHECK(words[i] != OLD);
        pthread_mutex_unlock(&table);
    }
}

static sem_t slots;

static void *await_slot(void *unused) {
    cue("waiting");
    CHECK(sem_wait(&slots) == 0);
    return unused;
}

static void *set_up_and_post(void *unused) {
    pthread_mutex_lock(&table);
    sem_init(&slots, 0, 1);
    pthread_t waiter = start(await_slot, NULL);
    await_cue("waiting"), usleep(500000);
    sem_post(&slots);
    pthread_mutex_unlock(&table);
    finish(waiter);
    CHECK(sem_trywait(&slots) == 0 && sem_trywait(&slots) == -1);
    return unused;
}

int main(int argc, char **argv) {
    begin(argc, argv);
    if (lockclock_handles_deaths) lockclock_handles_deaths();
    sem_init(&queued, 0, 0);
    if (is("killed")) return kill_overwriters(), 0;
    if (is("semaphore")) return in_thread(set_up_and_post), 0;
    job = calloc(1, sizeof *job), job->state = OLD;
    pthread_t dispatcher = start(dispatch, NULL), taker = start(take, NULL);
    pthread_join(taker, NULL);
    if (is("crash")) cue("taken");
    finish(dispatcher);
    pthread_mutex_lock(&table);
    CHECK(is("count") ? job->references == 0 : job->state != OLD);
    pthread_mutex_unlock(&table);
}
