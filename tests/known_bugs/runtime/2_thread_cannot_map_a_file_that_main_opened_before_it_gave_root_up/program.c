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

static int file;

static void *work(void *unused) {
    char *map = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    strcpy(map, "stored");
    printf("msync %d\n", msync(map, 4096, MS_SYNC));
    return unused;
}

int main(int argc, char **argv) {
    file = open("db", O_RDWR | O_CREAT, 0644);
    ftruncate(file, 4096);
    if (argc < 3 && (strcmp(argv[1], "setuid") ? seteuid : setuid)(65534)) return 99;
    apart(work);
}
