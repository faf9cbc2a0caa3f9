/* Threads take shots in turn, for ever, and write a small file for each. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

enum { THREADS = 32 };
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int next;

static void *work(void *unused) {
    for (;;) {
        char name[32];
        pthread_mutex_lock(&lock);
        int shot = next++;
        pthread_mutex_unlock(&lock);
        if (shot == THREADS + 8) fputs("under way\n", stderr);
        sprintf(name, "shot-%d", shot);
        FILE *file = fopen(name, "w");
        if (!file || fprintf(file, "%d\n", shot) < 0 || fclose(file)) exit(3);
    }
    return unused;
}

int main(void) {
    pthread_t threads[THREADS];
    pthread_mutex_lock(&lock);
    for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, work, NULL);
    pthread_mutex_unlock(&lock);
    return pthread_join(threads[0], NULL);
}
