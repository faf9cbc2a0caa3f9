/* Threads call the functions of namesakes_library.c. */
#include <pthread.h>
#include <stdio.h>

void read(void), kill(void), finish(void);
double write(double);
int count_calls(void);

static void *work(void *unused) { return read(), finish(), kill(), unused; }

int main(void) {
    for (int turn = 0; turn < 3; turn++) {
        pthread_t thread;
        if (pthread_create(&thread, NULL, work, NULL) || pthread_join(thread, NULL)) return 1;
    }
    printf("%d %g\n", count_calls(), write(3));
}
