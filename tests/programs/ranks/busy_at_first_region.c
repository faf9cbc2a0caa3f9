/* Threads are in libc's functions for private locks while the rank asks for its first region. */
#include <dlfcn.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <stdio.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static atomic_int begun, ending;
static long total;

static void *count(void *result) {
    pthread_rwlock_t rwlock = PTHREAD_RWLOCK_INITIALIZER;
    pthread_mutex_t own = PTHREAD_MUTEX_INITIALIZER;
    pthread_spinlock_t spin;
    sem_t semaphore;
    int failed = pthread_spin_init(&spin, 0) | sem_init(&semaphore, 0, 0);
    for (begun++; !ending && !failed; ++*(long *)result) {
        for (int i = 0; i < 100; i++) {
            failed |= pthread_mutex_lock(&own) || pthread_mutex_unlock(&own);
            failed |= pthread_spin_lock(&spin) || !pthread_spin_trylock(&spin) || pthread_spin_unlock(&spin);
            failed |= pthread_rwlock_wrlock(&rwlock) || !pthread_rwlock_tryrdlock(&rwlock) || pthread_rwlock_unlock(&rwlock);
            failed |= sem_post(&semaphore) || sem_wait(&semaphore) || !sem_trywait(&semaphore);
        }
        pthread_mutex_lock(&mutex);
        total += !failed;
        pthread_mutex_unlock(&mutex);
    }
    return NULL;
}

int main(void) {
    pthread_t threads[3];
    long counts[3] = {0};
    for (int i = 0; i < 3; i++) pthread_create(&threads[i], NULL, count, &counts[i]);
    while (begun < 3) {}
    void *(*region)(const char *, size_t) = dlsym(dlopen("liblockclock.so", RTLD_NOW), "lockclock_region");
    region("any", 1);
    ending = 1;
    for (int i = 0; i < 3; i++) pthread_join(threads[i], NULL);
    puts(total == counts[0] + counts[1] + counts[2] ? "ok" : "wrong");
}
