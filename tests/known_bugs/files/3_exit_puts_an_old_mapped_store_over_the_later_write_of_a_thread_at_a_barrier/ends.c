/* A thread stores to a mapping, writes other bytes there through a stream, and waits at a barrier. main exits. */
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
static char *map;
static sem_t ready;
static pthread_barrier_t next_step;

static void *work(void *unused) {
    FILE *file = fopen("data", "r+");
    memcpy(map, "old", 3);
    fputs("NEW", file);
    sem_post(&ready);
#ifdef SLEEPS
    pause();
#endif
    pthread_barrier_wait(&next_step);
    return 0;
}

int main(void) {
    pthread_t thread;
    int file = open("data", O_RDWR | O_CREAT, 0600);
    if (ftruncate(file, 4096)) return 2;
    map = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    sem_init(&ready, 0, 0), pthread_barrier_init(&next_step, 0, 2);
    pthread_create(&thread, 0, work, 0);
    sem_wait(&ready);
    usleep(500000);
}
