/* Plain C, in which the names of POSIX's functions are the program's to use. */
#include <pthread.h>
#include <stdio.h>

int calls, mincore = 7;

__attribute__((noinline)) void read(void) { calls += 1; }
__attribute__((noinline)) void close(void) { calls += 1000; }
__attribute__((noinline)) void sigaddset(void) { calls += 1000000; }

static void *work(void *unused) { return read(), close(), sigaddset(), unused; }

int main(void) {
    for (int turn = 0; turn < 3; turn++) {
        pthread_t thread;
        if (pthread_create(&thread, NULL, work, NULL) || pthread_join(thread, NULL)) return 1;
    }
    printf("%d %d\n", calls, mincore);
}
