/* Rank 1 moves money under a mutex, and exits half way. It has counted its visit with an atomic. Rank 0 then takes the mutex. */
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int lockclock_rank(void), lockclock_barrier(void);
void *lockclock_region(const char *, size_t);

int main(int argc, char **argv) {
    struct { pthread_mutex_t mutex; volatile long from, to; char gap[4096]; atomic_long visits; } *s = lockclock_region("s", sizeof *s);
    lockclock_barrier();
    if (lockclock_rank() == 1) {
        pthread_mutex_lock(&s->mutex);
        s->from -= 5;
        if (!strcmp(argv[1], "count")) s->visits++;
        exit(0);
    }
    sleep(1);
    int error = pthread_mutex_lock(&s->mutex);
    printf("error %d, sum %ld\n", error, s->from + s->to);
    pthread_mutex_unlock(&s->mutex);
}
