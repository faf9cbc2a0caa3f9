/* Mutexes that exclude nobody: linked into the clients, to show that their checks notice. */
#include <pthread.h>

int pthread_mutex_lock(pthread_mutex_t *mutex) { return (void)mutex, 0; }
int pthread_mutex_unlock(pthread_mutex_t *mutex) { return (void)mutex, 0; }
