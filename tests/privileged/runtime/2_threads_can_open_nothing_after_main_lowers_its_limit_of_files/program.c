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
#include <sys/resource.h>

static void apart(void *(*work)(void *)) {
    pthread_t thread;
    pthread_create(&thread, NULL, work, NULL);
    pthread_join(thread, NULL);
}

static void *work(void *unused) {
    FILE *file = fopen("result", "w");
    if (file) fputs("done\n", file), fclose(file);
    else printf("fopen: %s\n", strerror(errno));
    return unused;
}

int main(int argc, char **argv) {
    struct rlimit limit;
    getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = atoi(argv[1]);
    if (argc < 3) setrlimit(RLIMIT_NOFILE, &limit);
    apart(work);
}
