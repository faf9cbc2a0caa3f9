/* Two shots, each with three new threads that add what a library says to a total. The second waits until the file "go" exists. */
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

int scale(void);

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int total;

static void *add(void *nothing) {
    pthread_mutex_lock(&lock);
    total += scale();
    pthread_mutex_unlock(&lock);
    return nothing;
}

static void shot(void) {
    pthread_t threads[3];
    for (int i = 0; i < 3; i++) pthread_create(&threads[i], NULL, add, NULL);
    for (int i = 0; i < 3; i++) pthread_join(threads[i], NULL);
}

int main(void) {
    shot();
    fputs("waiting\n", stderr);
    while (access("go", F_OK)) usleep(20000);
    shot();
    printf("total %d\n", total);
}
