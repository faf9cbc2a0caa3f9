/* main gives up its group's rights after a thread has run. Any user may make this call. */
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static void *work(void *unused) { return 0; }

int main(void) {
    pthread_t thread;
#ifdef EARLY
    if (setgid(getgid())) return 1;
#endif
    pthread_create(&thread, 0, work, 0), pthread_join(thread, 0);
#ifndef EARLY
    if (setgid(getgid())) return 1;
#endif
    puts("ok");
}
