/* A barrier that waits for nobody, to show that halos.c notices. */
#include <pthread.h>

int pthread_barrier_wait(pthread_barrier_t *barrier) { return (void)barrier, 0; }

void GOMP_barrier(void) {}
