/* A thread returns on an error path in the middle of a transfer, and forgets to unlock. */
#include <pthread.h>
#include <stdio.h>
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static volatile long from = 100, to, has_failed = 1;

static void *transfer(void *unused) {
    pthread_mutex_lock(&mutex);
    from -= 30;
    if (has_failed) return unused;
    to += 30;
    pthread_mutex_unlock(&mutex);
    return unused;
}

int main(void) {
    pthread_t thread;
    pthread_create(&thread, 0, transfer, 0);
    pthread_join(thread, 0);
    pthread_mutex_lock(&mutex);
    printf("%s: the accounts hold %ld and %ld\n", from + to == 100 ? "RIGHT" : "WRONG", from, to);
    pthread_mutex_unlock(&mutex);
}
