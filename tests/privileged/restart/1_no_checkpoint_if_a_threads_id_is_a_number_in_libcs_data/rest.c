/* Eight threads that only sleep. */
#include <pthread.h>
#include <unistd.h>

static void *rest(void *none) {
    sleep(4);
    return none;
}

int main(void) {
    pthread_t threads[8];
    for (int it = 0; it < 8; it++) pthread_create(&threads[it], 0, rest, 0);
    for (int it = 0; it < 8; it++) pthread_join(threads[it], 0);
}
