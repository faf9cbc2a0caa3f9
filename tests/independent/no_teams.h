/* Leaves out the barriers that a role passes alone. */
#define _GNU_SOURCE
#include <pthread.h>
#define pthread_barrier_wait(barrier) ((barrier) >= s->alone ? 0 : pthread_barrier_wait(barrier))
