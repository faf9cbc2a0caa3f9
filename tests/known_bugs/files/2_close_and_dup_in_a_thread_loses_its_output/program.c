#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#include <sys/mman.h>
#include <sys/wait.h>

static void apart(void *(*work)(void *)) {
    pthread_t thread;
    pthread_create(&thread, NULL, work, NULL);
    pthread_join(thread, NULL);
}

static const char *story;

static void *work(void *unused) {
    int file = open("out", O_WRONLY | O_CREAT, 0644);
    close(STDOUT_FILENO);
    if (!strcmp(story, "dup")) dup(file);
    else fopen("out", "w");
    puts("result");
    fflush(stdout);
    return unused;
}

int main(int argc, char **argv) {
    story = argv[1];
    if (argc > 2) work(NULL);
    else apart(work);
}
