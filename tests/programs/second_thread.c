// A rank that leaves its use of shared memory to a second thread.
#include <lockclock.h>
#include <pthread.h>

static void *store(void *region) { return *(void **)region = region; }

int main(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, store, lockclock_region("word", sizeof(void *)));
    return pthread_join(thread, NULL);
}
