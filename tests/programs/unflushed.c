// A thread leaves a line in a stream's buffer, for the program's end to flush. That comes once there is a file called "stop".
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static pthread_barrier_t barrier;

static void *hold_back(void *unused) {
    fputs("kept\n", fopen("log", "w"));
    pthread_barrier_wait(&barrier);
    for (;;) sleep(1);
    return unused;
}

int main(void) {
    pthread_t thread;
    if (pthread_barrier_init(&barrier, NULL, 2) || pthread_create(&thread, NULL, hold_back, NULL)) return 1;
    pthread_barrier_wait(&barrier);
    fputs("ready\n", stderr);
    while (access("stop", F_OK)) usleep(10000);
}
