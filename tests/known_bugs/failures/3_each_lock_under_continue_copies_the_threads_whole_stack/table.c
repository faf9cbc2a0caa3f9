#include <pthread.h>
#include <stdlib.h>
#include <string.h>

enum { BYTES = 6 << 20 };
static int is_local;

static void *work(void *unused) {
    char local[is_local ? BYTES : 1];
    volatile char *table = memset(is_local ? local : malloc(BYTES), 1, BYTES);
    pthread_mutex_t *mutex = aligned_alloc(4096, 4096);
    pthread_mutex_init(mutex, 0);
    long sum = 0;
    for (int i = 0; i < 10000; i++) {
        pthread_mutex_lock(mutex);
        sum += table[i];
        pthread_mutex_unlock(mutex);
    }
    return (void *)sum;
}

int main(int argc, char **argv) {
    is_local = !strcmp(argv[1], "trigger");
    pthread_t threads[2];
    for (int i = 0; i < 2; i++) pthread_create(&threads[i], 0, work, 0);
    for (int i = 0; i < 2; i++) pthread_join(threads[i], 0);
}
