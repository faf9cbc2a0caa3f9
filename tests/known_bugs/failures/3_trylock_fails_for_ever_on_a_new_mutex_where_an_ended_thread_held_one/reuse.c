/* A thread ends while it holds a plain mutex. Its memory is then used for a new one, set up by assignment as std::mutex is. */
#include <pthread.h>
#include <stdio.h>
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static void *holder(void *unused) {
    pthread_mutex_lock(&mutex);
    return 0;
}

int main(void) {
    pthread_t thread;
    pthread_create(&thread, 0, holder, 0), pthread_join(thread, 0);
#ifdef INIT
    pthread_mutex_init(&mutex, 0);
#else
    mutex = (pthread_mutex_t)PTHREAD_MUTEX_INITIALIZER;
#endif
    for (int turn = 0; turn < 3; turn++) {
        int error = pthread_mutex_trylock(&mutex);
        if (!error) pthread_mutex_unlock(&mutex);
        printf("%d%c", error, "  \n"[turn]);
    }
}
