// Rewrites 60 MB eight times, each time in one critical section.
#include <lockclock.h>
#include <pthread.h>
#include <string.h>

enum { BYTES = 60 << 20 };

int main(void) {
    pthread_mutex_t *mutex = lockclock_region("mutex", sizeof *mutex);
    char *image = lockclock_region("image", BYTES);
    for (int shot = 1; shot <= 8; shot++) {
        pthread_mutex_lock(mutex);
        memset(image, shot, BYTES);
        pthread_mutex_unlock(mutex);
    }
    return 0;
}
