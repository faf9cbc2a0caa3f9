/* `main` pins a thread to one core, as pools of threads do. */
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdio.h>

static pthread_barrier_t pinned;

static void *count_cores(void *unused) {
    cpu_set_t cores;
    pthread_barrier_wait(&pinned);
    sched_getaffinity(0, sizeof cores, &cores);
    printf("%d\n", CPU_COUNT(&cores));
    return unused;
}

int main(void) {
    static cpu_set_t one;
    pthread_t thread;
    CPU_SET(sched_getcpu(), &one);
    pthread_barrier_init(&pinned, NULL, 2);
    pthread_create(&thread, NULL, count_cores, NULL);
    printf("%d\n", pthread_setaffinity_np(thread, sizeof one, &one));
    cpu_set_t found;
    printf("%d\n", pthread_getaffinity_np(thread, sizeof found, &found) == 0 && CPU_EQUAL(&found, &one));
    pthread_barrier_wait(&pinned);
    pthread_join(thread, NULL);
}
