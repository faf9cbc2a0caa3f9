/* A thread dies in the middle of a transfer, just after a fence. In the control there is no fence. */
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>

void lockclock_handles_deaths(void) __attribute__((weak));
static pthread_mutex_t mutex;
volatile long from = 100, to;

__attribute__((noinline)) static void debit_with_fence(void) {
    from = 95; /* a plain store to a plain variable */
    atomic_thread_fence(memory_order_seq_cst);
}

static void *transfer(void *control) {
    pthread_mutex_lock(&mutex);
    if (control) from = 95;
    else debit_with_fence();
    __builtin_trap();
    to = 5;
    pthread_mutex_unlock(&mutex);
    return NULL;
}

int main(int count, char **arguments) {
    pthread_t thread;
    lockclock_handles_deaths();
    pthread_create(&thread, NULL, transfer, arguments[1]);
    int death = pthread_join(thread, NULL);
    pthread_mutex_lock(&mutex);
    printf("%d %ld %ld\n", death, from, to);
}
