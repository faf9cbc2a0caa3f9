/* Threads work until a signal's handler sets a flag. main waits for them meanwhile; with an argument it first waits in `pause`. */
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static atomic_int stop;
static int stopped;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;

static void on_alarm(int signal) { atomic_store_explicit(&stop, 1, memory_order_relaxed); }

static void *work(void *unused) {
    while (!atomic_load_explicit(&stop, memory_order_relaxed)) usleep(1000);
    pthread_mutex_lock(&mutex);
    stopped++;
    pthread_cond_signal(&changed);
    pthread_mutex_unlock(&mutex);
    return 0;
}

int main(int count, char **words) {
    int thread_count = atoi(words[1]);
    pthread_t threads[thread_count];
    atomic_store_explicit(&stop, 0, memory_order_relaxed);
    signal(SIGALRM, on_alarm);
    for (int i = 0; i < thread_count; i++) pthread_create(threads + i, 0, work, 0);
    alarm(2);
    if (count > 2) pause();
    pthread_mutex_lock(&mutex);
    while (stopped < thread_count) pthread_cond_wait(&changed, &mutex);
    pthread_mutex_unlock(&mutex);
    for (int i = 0; i < thread_count; i++) pthread_join(threads[i], 0);
    puts("done");
}
