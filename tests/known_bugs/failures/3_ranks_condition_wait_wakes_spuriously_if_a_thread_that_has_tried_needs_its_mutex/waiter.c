/* Rank 1 waits once for rank 0's result, while its other thread keeps a count under another mutex, and needs the first too. */
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

void *lockclock_region(const char *, size_t);
int lockclock_rank(void), lockclock_barrier(void);

static struct { pthread_mutex_t mutex, other; pthread_cond_t done; int result, count; } *shared;
static int waits;

static void *tally(void *unused) {
    if ((waits ? pthread_mutex_lock : pthread_mutex_trylock)(&shared->other) == 0) {
        shared->count++;
        pthread_mutex_lock(&shared->mutex), pthread_mutex_unlock(&shared->mutex);
        pthread_mutex_unlock(&shared->other);
    }
    return NULL;
}

int main(int count, char **arguments) {
    waits = count > 1;
    shared = lockclock_region("shared", sizeof *shared);
    lockclock_barrier();
    if (lockclock_rank() == 0) {
        sleep(3);
        pthread_mutex_lock(&shared->mutex);
        shared->result = 42;
        pthread_cond_signal(&shared->done);
        pthread_mutex_unlock(&shared->mutex);
    } else {
        pthread_t thread;
        pthread_mutex_lock(&shared->mutex);
        pthread_create(&thread, NULL, tally, NULL);
        usleep(500000);
        if (!shared->result) pthread_cond_wait(&shared->done, &shared->mutex);
        printf("%d\n", shared->result);
        pthread_mutex_unlock(&shared->mutex);
        pthread_join(thread, NULL);
    }
}
