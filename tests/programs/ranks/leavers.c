/* Ranks that end while they wait. */
#include "check.h"
#include <signal.h>
#include <sys/mman.h>

static void quit(int signal) { _exit(write(1, "ok\n", 3) != 3); }

/* Rank 0 is sent SIGALRM once it waits. Rank 2 comes last, once the file `go` is there. */
static void one_exits_at_the_barrier(void) {
    int *result = region("result", sizeof *result);
    signal(SIGALRM, quit);
    while (rank > 0 && lockclock_alive(0)) usleep(1000);
    while (rank == 2 && access("go", F_OK)) usleep(1000);
    if (rank == 2) *result = 42;
    BARRIER();
    EQUAL(*result, 42);
}

enum { POOL = 4, PRIVATE_BYTES = 200 * MEGABYTE };

static struct { pthread_mutex_t mutex; pthread_cond_t more; int waiters, tasks; } *queue;

static void *await_task(void *unused) {
    OK(pthread_mutex_lock(&queue->mutex));
    for (queue->waiters++; !queue->tasks;) OK(pthread_cond_wait(&queue->more, &queue->mutex));
    OK(pthread_mutex_unlock(&queue->mutex));
    return NULL;
}

static void await_waiters(int count) {
    for (int seen = 0; seen < count; usleep(1000)) OK(pthread_mutex_lock(&queue->mutex)), seen = queue->waiters, OK(pthread_mutex_unlock(&queue->mutex));
}

/* Rank 2 ends while its threads are first in the queue. With its memory, that takes a moment. */
static void one_leaves_waiting_threads(void) {
    pthread_t thread;
    queue = region("queue", sizeof *queue);
    if (rank == 2) CHECK(mmap(NULL, PRIVATE_BYTES, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0) != MAP_FAILED);
    for (int i = 0; i < POOL && rank == 2; i++) OK(pthread_create(&thread, NULL, await_task, NULL));
    await_waiters(POOL + (rank != 1));
    if (rank == 1) await_task(NULL);
    if (rank > 0) return;
    while (lockclock_alive(2)) usleep(100);
    OK(pthread_mutex_lock(&queue->mutex));
    queue->tasks++;
    OK(pthread_cond_signal(&queue->more));
    OK(pthread_mutex_unlock(&queue->mutex));
}

MAIN(CASE(one_exits_at_the_barrier), CASE(one_leaves_waiting_threads))
