/* Calls the functions of versioned_library.c and versioned_stranger.c. */
#include <pthread.h>
#include <stdio.h>

int pause(void), kill(void), play(void), probe(void), await_alarm(void);

static void *work(void *unused) { return printf("%d %d %d\n", pause() + kill(), play(), probe()), unused; }

int main(void) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, work, NULL) || pthread_join(thread, NULL)) return 1;
    printf("%d\n", await_alarm());
}
