/* A thread stores under a mutex of its own, signals there, and keeps that mutex until the woken thread has answered. */
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static pthread_mutex_t waiters = PTHREAD_MUTEX_INITIALIZER, unrelated = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t ready = PTHREAD_COND_INITIALIZER;
static int is_waiting;
static _Alignas(4096) long result;

static void *await_result(void *unused) {
    pthread_mutex_lock(&waiters);
    is_waiting = 1;
    pthread_cond_wait(&ready, &waiters);
    printf("%ld\n", result);
    pthread_mutex_unlock(&waiters);
    fclose(fopen("answered", "w"));
    return unused;
}

static void *give_result(void *unused) {
    for (int has_waiter = 0; !has_waiter;) {
        pthread_mutex_lock(&waiters);
        has_waiter = is_waiting;
        pthread_mutex_unlock(&waiters);
    }
    pthread_mutex_lock(&unrelated);
    result = 42;
    pthread_cond_signal(&ready);
    while (access("answered", F_OK) != 0) usleep(1000);
    pthread_mutex_unlock(&unrelated);
    return unused;
}

int main(void) {
    pthread_t threads[2];
    unlink("answered");
    pthread_create(&threads[0], 0, await_result, 0);
    pthread_create(&threads[1], 0, give_result, 0);
    for (int i = 0; i < 2; i++) pthread_join(threads[i], 0);
}
