/* A trylock that now and then fails for nothing, to show that turns.c notices. */
#include <errno.h>
#include <pthread.h>

int __real_pthread_mutex_trylock(pthread_mutex_t *mutex);

int __wrap_pthread_mutex_trylock(pthread_mutex_t *mutex) {
    static _Thread_local int calls;
    return ++calls % 10 ? __real_pthread_mutex_trylock(mutex) : EBUSY;
}
