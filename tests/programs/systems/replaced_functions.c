// A thread calls functions of which glibc has an older version too, in ways that tell the two apart.
#define _GNU_SOURCE
#include <fcntl.h>
#include <glob.h>
#include <pthread.h>
#include <sched.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void *call(void *unused) {
    char *path = realpath("/usr/..", NULL);
    printf("realpath: %s\n", path ? path : "null");

    // The old one gives a file that is no program to the shell.
    pid_t child;
    printf("posix_spawn: %d\n", posix_spawn(&child, "./text", NULL, NULL, (char *[]){"text", NULL}, environ));

    // The old one takes no size.
    cpu_set_t cores;
    printf("pthread_getaffinity_np: %d\n", pthread_getaffinity_np(pthread_self(), sizeof cores, &cores));

    glob_t found;
    printf("glob: %d\n", glob("tex?", 0, NULL, &found));
    return unused;
}

int main(void) {
    close(open("text", O_CREAT | O_WRONLY, 0755));
    pthread_t thread;
    return pthread_create(&thread, NULL, call, NULL) || pthread_join(thread, NULL);
}
