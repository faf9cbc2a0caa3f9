/* Rank 1 dies before its second barrier, with all its writes out but one byte, to show what flood.c notices.
 * That byte is left as in wave $LAST_BYTE. */
#include <lockclock.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>

int __real_lockclock_barrier(void);
void *__real_lockclock_region(const char *name, size_t bytes);

static char *last_byte;

/* Of three ranks, rank 1 has the last slab in the second wave. */
void *__wrap_lockclock_region(const char *name, size_t bytes) {
    char *region = __real_lockclock_region(name, bytes);
    last_byte = region + bytes - 1;
    return region;
}

int __wrap_lockclock_barrier(void) {
    static int wave;
    if (lockclock_rank() != 1 || ++wave < 2) return __real_lockclock_barrier();
    *last_byte ^= wave ^ atoi(getenv("LAST_BYTE"));
    pthread_barrier_t *alone = __real_lockclock_region("alone", sizeof *alone);
    pthread_barrier_init(alone, NULL, 1);
    pthread_barrier_wait(alone);
    return raise(SIGKILL);
}
