// A thread closes all streams, and prints how long the file of `main`'s is then.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

static void *close_all(void *unused) {
    struct stat status;
    int result = fcloseall();
    if (!stat("results", &status)) dprintf(1, "%d, %ld bytes\n", result, status.st_size);
    _exit(0);
}

int main(void) {
    pthread_t thread;
    fputs("result\n", fopen("results", "w"));
    pthread_create(&thread, NULL, close_all, NULL);
    return pthread_join(thread, NULL);
}
