/* One critical section so large that each node on its way is busy with it for a long while. */
#include <lockclock.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>

enum { BYTES = 256 << 20 };

int main(void) {
    pthread_mutex_t *lock = lockclock_region("lock", sizeof *lock);
    char *bytes = lockclock_region("bytes", BYTES);
    if (lockclock_rank() == 0) {
        pthread_mutex_lock(lock);
        memset(bytes, 7, BYTES);
        pthread_mutex_unlock(lock);
    }
    if (lockclock_barrier() != 0) return 1;
    if (lockclock_rank() == 1) printf("%d %d\n", bytes[0], bytes[BYTES - 1]);
    return 0;
}
