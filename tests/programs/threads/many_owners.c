// Each of many threads has a file open. A child of `system`, and then one of `fork`, reads a byte through each descriptor.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#define THREADS 28
static pthread_barrier_t barrier;

static void *hold(void *file) {
    *(int *)file = open("letter", O_RDONLY);
    pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
    return NULL;
}

int main(void) {
    static int files[THREADS];
    pthread_t threads[THREADS];
    char command[THREADS * 20 + 20] = "cat";
    if (system("printf x >letter")) return 1;
    pthread_barrier_init(&barrier, NULL, THREADS + 1);
    for (int index = 0; index < THREADS; index++) pthread_create(threads + index, NULL, hold, files + index);
    pthread_barrier_wait(&barrier);
    for (int index = 0; index < THREADS; index++) sprintf(strchr(command, 0), " /dev/fd/%d", files[index]);
    strcat(command, " && echo");
    int status = system(command), other = 1;
    if (!fork()) execl("/bin/sh", "sh", "-c", command, NULL), _exit(1);
    wait(&other);
    pthread_barrier_wait(&barrier);
    for (int index = 0; index < THREADS; index++) pthread_join(threads[index], NULL);
    return status || other;
}
