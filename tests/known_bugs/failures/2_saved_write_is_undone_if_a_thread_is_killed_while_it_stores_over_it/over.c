/* A holder fills a buffer of 1s with 2s and posts, within its section. The woken thread fills it with 3s, and is killed meanwhile.
 * The holder then unlocks. So no 1 may be left. In the control the woken thread is killed before it stores. */
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { ROUNDS = 24, WORDS = 16000 };
void lockclock_handles_deaths(void) __attribute__((weak));
static pthread_mutex_t mutex;
static sem_t handed;
static volatile int *buffer;
static int control;

static void *overwrite(void *unused) {
    char process[32] = "";
    sem_wait(&handed);
    if (readlink("/proc/self", process, sizeof process - 1) < 0) abort();
    printf("kill %s\n", process), fflush(stdout);
    for (int at = 0; at < WORDS && !control; at++) buffer[at] = 3;
    for (;;) pause();
    return unused;
}

static void *hold(void *other) {
    pthread_mutex_lock(&mutex);
    for (int at = 0; at < WORDS; at++) buffer[at] = 2;
    sem_post(&handed);
    pthread_join(*(pthread_t *)other, NULL);
    pthread_mutex_unlock(&mutex);
    return NULL;
}

int main(int count, char **arguments) {
    int old = 0;
    control = count > 1;
    lockclock_handles_deaths();
    sem_init(&handed, 0, 0);
    for (int round = 0; round < ROUNDS && !old; round++) {
        pthread_t overwriter, holder;
        buffer = malloc(WORDS * sizeof *buffer);
        for (int at = 0; at < WORDS; at++) buffer[at] = 1;
        pthread_create(&overwriter, NULL, overwrite, NULL);
        pthread_create(&holder, NULL, hold, &overwriter);
        if (pthread_join(holder, NULL)) abort();
        pthread_mutex_lock(&mutex);
        for (int at = 0; at < WORDS; at++) old += buffer[at] == 1;
        pthread_mutex_unlock(&mutex);
    }
    printf("old %d\n", old);
}
