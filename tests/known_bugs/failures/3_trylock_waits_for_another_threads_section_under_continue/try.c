#include <pthread.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
void *lockclock_region(const char *, size_t);
static pthread_mutex_t *mutexes;

static void *try(void *unused) {
    time_t began = time(0);
    if (!pthread_mutex_trylock(mutexes + 1)) pthread_mutex_unlock(mutexes + 1);
    printf("%ld\n", time(0) - began);
    return 0;
}

int main(int argc, char **argv) {
    pthread_t thread;
    mutexes = lockclock_region("mutexes", 2 * sizeof *mutexes);
    if (argc == 1) pthread_mutex_lock(mutexes);
    pthread_create(&thread, 0, try, 0);
    sleep(6);
    if (argc == 1) pthread_mutex_unlock(mutexes);
    pthread_join(thread, 0);
}
