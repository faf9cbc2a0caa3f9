/* A page of main's stack is fetched by another thread while a system call of main's is about to write it. */
#include "common.h"
#include <poll.h>

enum { STEPS = 10 };
static pthread_barrier_t barrier;

static void *read_late(void *step) {
    for (int i = 0; i < STEPS; i++) pthread_barrier_wait(&barrier);
    usleep(100000);
    return (void *)*(long *)step;
}

int main(void) {
    _Alignas(64) struct { volatile long step; struct pollfd silent; } local = {0};
    int ends[2];
    CHECK(pipe(ends) == 0);
    local.silent = (struct pollfd){ends[0], POLLIN, 0};
    pthread_barrier_init(&barrier, NULL, 2);
    pthread_t thread = start(read_late, (void *)&local.step);
    while (local.step < STEPS) local.step++, pthread_barrier_wait(&barrier);
    int ready = poll(&local.silent, 1, 400);
    printf("poll gave %d, the thread read %ld\n", ready, (long)finish(thread));
    return 0;
}
