// Main writes to the stream of a thread that has ended, and exits once there is a file called "stop".
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static void *open_log(void *unused) { return fopen("log", "w"); }

int main(void) {
    pthread_t thread;
    void *log;
    if (pthread_create(&thread, NULL, open_log, NULL) || pthread_join(thread, &log) || fputs("kept\n", log) < 0) return 1;
    fputs("ready\n", stderr);
    while (access("stop", F_OK)) usleep(10000);
}
