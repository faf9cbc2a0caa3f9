/* Starts short threads without end. */
#include <pthread.h>
#include <stdio.h>

static void *work(void *unused) { return NULL; }

int main(void) {
    for (int round = 0;; round++) {
        pthread_t threads[8];
        for (int i = 0; i < 8; i++) pthread_create(&threads[i], NULL, work, NULL);
        for (int i = 0; i < 8; i++) pthread_join(threads[i], NULL);
        if (!round) fprintf(stderr, "running\n");
    }
}
