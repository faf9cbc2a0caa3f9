/* pthread_once, keys with destructors, and thread-local data. */
#include "common.h"

static pthread_once_t once = PTHREAD_ONCE_INIT;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_key_t key;
static int runs, table[5000];
static long destroyed;
static __thread long own = 100;

static void destroy(void *value) {
    pthread_mutex_lock(&mutex);
    destroyed += *(long *)value;
    pthread_mutex_unlock(&mutex);
    free(value);
}

static void set_up(void) {
    runs++;
    for (int i = 0; i < 5000; i++) table[i] = i;
    CHECK(pthread_key_create(&key, destroy) == 0);
}

static void *work(void *number) {
    for (int i = 0; i < 1000; i++) pthread_once(&once, set_up);
    CHECK(table[4999] == 4999 && own == 100 && pthread_getspecific(key) == NULL);
    long *value = malloc(sizeof *value);
    *value = own += (long)number;
    CHECK(pthread_setspecific(key, value) == 0 && pthread_getspecific(key) == value);
    return NULL;
}

int main(void) {
    team(work);
    printf("runs %d, destroyed %ld, own %ld\n", runs, destroyed, own);
    CHECK(pthread_getspecific(key) == NULL && pthread_key_delete(key) == 0);
    once = (pthread_once_t)PTHREAD_ONCE_INIT;
    pthread_once(&once, set_up);
    printf("runs after a reset %d\n", runs);
    return 0;
}
