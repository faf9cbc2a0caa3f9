/* An executable that is not position-independent, and takes a function's address, gives every library a stub of its own for
 * that function. The stub jumps by way of a table beside the program's globals, which are shared. */
#include "common.h"

static void *volatile functions[8];
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static long count;

static void *add(void *unused) {
    pthread_mutex_lock(&mutex);
    count += functions[0] == memcpy;
    pthread_mutex_unlock(&mutex);
    return unused;
}

int main(void) {
    functions[0] = memcpy, functions[1] = memmove, functions[2] = memset, functions[3] = memcmp;
    functions[4] = malloc, functions[5] = free, functions[6] = clock_gettime, functions[7] = syscall;
    team(add);
    printf("%ld\n", count);
}
