/* Rank 0 adds two items under a mutex, and counts each by an atomic add or a post. Rank 1 makes one such call, with no lock held. */
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <unistd.h>
void *lockclock_region(const char *, size_t);
unsigned lockclock_rank(void);
void lockclock_barrier(void);
static struct {
    pthread_mutex_t mutex;
    long items, calls;
    sem_t posted;
} *queue;

static void *helper(void *unused) {
    pthread_mutex_lock(&queue->mutex), pthread_mutex_unlock(&queue->mutex);
    return 0;
}

static void count(const char *story) {
    if (story[0] == 'a') __sync_fetch_and_add(&queue->calls, 1);
    else sem_post(&queue->posted);
}

int main(int unused, char **arguments) {
    queue = lockclock_region("queue", sizeof *queue);
#ifdef ONE_THREAD
    helper(0);
#else
    pthread_t thread;
    pthread_create(&thread, 0, helper, 0), pthread_join(thread, 0);
#endif
    lockclock_barrier();
    if (lockclock_rank() == 0) {
        pthread_mutex_lock(&queue->mutex);
        queue->items++, count(arguments[1]);
        usleep(1500000);
        queue->items++, count(arguments[1]);
        pthread_mutex_unlock(&queue->mutex);
    } else {
        usleep(500000), count(arguments[1]);
    }
    lockclock_barrier();
    if (lockclock_rank() == 0) printf("%ld\n", queue->items);
}
