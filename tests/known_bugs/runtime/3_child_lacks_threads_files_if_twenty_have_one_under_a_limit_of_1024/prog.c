/* Each of 28 threads on `main`'s machine opens a file, and a child of `main` looks for the last. */
#include "common.h"

#define THREADS 28
static pthread_barrier_t barrier;
static int files[THREADS];

static void *hold(void *index) {
    files[(long)index] = open("/etc/passwd", O_RDONLY);
    pthread_barrier_wait(&barrier);
    return pause(), NULL;
}

int main(void) {
    char command[40];
    pthread_barrier_init(&barrier, 0, THREADS + 1);
    for (long i = 0; i < THREADS; i++) spawn(hold, i);
    pthread_barrier_wait(&barrier);
    sprintf(command, "test -e /dev/fd/%d", files[THREADS - 1]);
    int status = system(command);
    ANSWER(!status, "the child's status is %d", status);
}
