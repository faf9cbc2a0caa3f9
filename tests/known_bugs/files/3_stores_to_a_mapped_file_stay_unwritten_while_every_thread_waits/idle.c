/* A thread stores to a mapped file and waits for work. With an argument `main` sleeps in short pieces. */
#include "gate.h"

static void *work(void *results) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    static pthread_cond_t more = PTHREAD_COND_INITIALIZER;
    usleep(500000), strcpy(results, "shot");
    for (pthread_mutex_lock(&mutex);;) pthread_cond_wait(&more, &mutex);
}

int main(int count, char **arguments) {
    pthread_t thread;
    int file = open("results", O_RDWR | O_CREAT, 0600);
    if (ftruncate(file, 4096)) return 3;
    fputs("at start\n", stderr);
    pthread_create(&thread, NULL, work, mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
    for (;;) sleep(count > 1 ? 1 : 1000);
}
