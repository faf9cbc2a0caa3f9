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

static char *kept;

/* Calls on the descriptor and stores to the mapping must see each other. */
static void *use(void *unused) {
    char text[8] = "";
    kept = kept ?: mmap(NULL, 12288, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    strcpy(kept + 4094, "across");
    pread(file, text, 7, 4094);
    pwrite(file, "written", 8, 100);
    write(file, "first", 6);
    printf("%s %s %s %d\n", text, kept + 100, kept, fsync(file));
    printf("%s\n", (char *)mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, file, 0) + 100);
    return unused;
}

static void *leave(void *unused) {
    strcpy(kept + 8200, "last");
    exit(0);
}

int main(int argc, char **argv) {
    file = open("db", O_RDWR | O_CREAT, 0644);
    ftruncate(file, 9000);
    if (!strcmp(argv[1], "mapped-first")) kept = mmap(NULL, 12288, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (argc < 3 && (strcmp(argv[1], "seteuid") ? setuid : seteuid)(65534)) return 99;
    if (!strncmp(argv[1], "set", 3)) return apart(work), 0;
    apart(use);
    close(file);
    apart(leave);
}
