/* Four threads count under a mutex. Each prints every other number of its own to a log that it has opened itself. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int next;

static void *count(void *name) {
    FILE *log = fopen(name, "a");
    if (!log) perror(name), exit(5);
    for (int turn = 0; turn < 500; turn++) {
        FILE *stream = turn % 2 ? log : stdout;
        pthread_mutex_lock(&mutex);
        fprintf(stream, "%d\n", next++), fflush(stream);
        pthread_mutex_unlock(&mutex);
    }
    return fclose(log), NULL;
}

int main(int argc, char **argv) {
    pthread_t threads[4];
    if (argc > 2 && !freopen(argv[2], "a", stdout)) return 1;
    for (int index = 0; index < 4; index++) pthread_create(threads + index, NULL, count, argv[1]);
    for (int index = 0; index < 4; index++) pthread_join(threads[index], NULL);
    return 0;
}
