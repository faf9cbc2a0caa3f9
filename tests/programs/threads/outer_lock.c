/* A producer fills an item while it holds an outer lock, and hands it over through an inner mutex and a condition
   variable. The argument names the outer lock: mutex, reader or writer. With "inside" it is a mutex, and the item
   is filled under both. */
#include "common.h"

enum { ROUNDS = 10 };

static pthread_mutex_t outer = PTHREAD_MUTEX_INITIALIZER, queue = PTHREAD_MUTEX_INITIALIZER;
static pthread_rwlock_t settings = PTHREAD_RWLOCK_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static volatile long item, ready, taken, stale;

static void *produce(void *kind) {
    int reads = !strcmp(kind, "reader"), writes = !strcmp(kind, "writer"), inside = !strcmp(kind, "inside");
    for (int round = 1; round <= ROUNDS; round++) {
        reads ? pthread_rwlock_rdlock(&settings) : writes ? pthread_rwlock_wrlock(&settings) : pthread_mutex_lock(&outer);
        if (!inside) item = round;
        pthread_mutex_lock(&queue);
        if (inside) item = round;
        ready = round;
        pthread_cond_broadcast(&changed);
        /* Odd rounds hand over by an unlock, and even ones by the wait. */
        if (round % 2) pthread_mutex_unlock(&queue), pthread_mutex_lock(&queue);
        while (taken != round) pthread_cond_wait(&changed, &queue);
        pthread_mutex_unlock(&queue);
        reads || writes ? pthread_rwlock_unlock(&settings) : pthread_mutex_unlock(&outer);
    }
    return NULL;
}

static void *consume(void *unused) {
    pthread_mutex_lock(&queue);
    for (int round = 1; round <= ROUNDS; round++) {
        while (ready != round) pthread_cond_wait(&changed, &queue);
        stale += item != round;
        taken = round;
        pthread_cond_broadcast(&changed);
    }
    pthread_mutex_unlock(&queue);
    return unused;
}

int main(int count, char **arguments) {
    CHECK(count == 2);
    pthread_t producer = start(produce, arguments[1]), consumer = start(consume, NULL);
    finish(producer);
    finish(consumer);
    printf("%ld of %d items were stale\n", stale, ROUNDS);
    return 0;
}
