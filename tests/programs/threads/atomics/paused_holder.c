/* A thread keeps storing within its section. Once the file `go` is there, `main` makes a section under another lock, on the same page. */
#include "../common.h"
#include <stdatomic.h>

static _Alignas(4096) struct { pthread_mutex_t mutex; long count; } records[2];
static _Alignas(4096) atomic_int is_done;
static pthread_barrier_t barrier;
static pid_t holder;

static void *count(void *unused) {
    holder = gettid();
    pthread_mutex_lock(&records[0].mutex);
    pthread_barrier_wait(&barrier);
    while (!is_done) records[0].count++;
    pthread_mutex_unlock(&records[0].mutex);
    return unused;
}

int main(void) {
    pthread_barrier_init(&barrier, NULL, 2);
    pthread_t thread = start(count, NULL);
    pthread_barrier_wait(&barrier);
    printf("%d\n", holder), fflush(stdout);
    while (access("go", F_OK)) usleep(1000);
    pthread_mutex_lock(&records[1].mutex);
    records[1].count++;
    pthread_mutex_unlock(&records[1].mutex);
    puts("updated"), fflush(stdout);
    is_done = 1;
    finish(thread);
}
