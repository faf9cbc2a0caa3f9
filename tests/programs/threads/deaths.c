/* Threads die while they hold things. Run with --on-failure continue. */
#include "common.h"
#include <signal.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_rwlock_t lock = PTHREAD_RWLOCK_INITIALIZER;
static pthread_once_t once = PTHREAD_ONCE_INIT;
static pthread_barrier_t barrier;
static long saved, *block;
static int attempts;
static __thread int doomed;

static void set_up(void) {
    attempts++;
    if (doomed) raise(SIGKILL);
}

static void *die_holding(void *unused) {
    pthread_barrier_wait(&barrier);
    pthread_mutex_lock(&mutex);
    saved = 1;
    pthread_mutex_unlock(&mutex);
    pthread_rwlock_rdlock(&lock);
    pthread_mutex_lock(&mutex);
    saved = 2;
    free(block);
    *(volatile long *)malloc(sizeof *block) = 0;
    doomed = 1;
    pthread_once(&once, set_up);
    return unused;
}

int main(void) {
    handle_deaths();
    *(block = malloc(sizeof *block)) = 5;
    pthread_barrier_init(&barrier, NULL, 2);
    pthread_t thread = start(die_holding, NULL);
    pthread_barrier_wait(&barrier);
    printf("join: %s\n", strerror(pthread_join(thread, NULL)));
    printf("barrier: %s\n", strerror(pthread_barrier_wait(&barrier)));
    pthread_rwlock_wrlock(&lock);
    pthread_mutex_lock(&mutex);
    pthread_once(&once, set_up);
    printf("saved %ld, block %ld, attempts %d\n", saved, *block, attempts);
    return 0;
}
