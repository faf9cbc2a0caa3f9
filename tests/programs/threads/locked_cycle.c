/* main prints half a line under a mutex. A thread wants that mutex in the middle of a row. */
#include "common.h"
#include <stdatomic.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static atomic_int rows;

static void *report(void *unused) {
    flockfile(stdout);
    printf("total: "), rows++;
    pthread_mutex_lock(&mutex), puts("1"), pthread_mutex_unlock(&mutex);
    funlockfile(stdout);
    return unused;
}

int main(void) {
    pthread_mutex_lock(&mutex);
    pthread_t thread = start(report, NULL);
    while (!rows) usleep(1000);
    CHECK(write(1, "working", 7) == 7);
    pthread_mutex_unlock(&mutex);
    finish(thread);
}
