// Threads read parts of the file "survey" through a mapping, before and after a gate. The argument has words that vary that.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { THREADS = 4 };
static char *view;
static off_t bytes;
static pthread_barrier_t barrier;

static void *map(void *unused) {
    int file = open("survey", O_RDONLY);
    bytes = lseek(file, 0, SEEK_END);
    assert((view = mmap(NULL, bytes, PROT_READ, MAP_SHARED, file, 0)) != MAP_FAILED && close(file) == 0);
    return unused;
}

static void *read_parts(void *number) {
    for (int turn = 0; turn < 2; turn++) {
        assert(memcmp(view, "trace", 5) == 0);
        for (int part = 1; part < 20; part++) assert(view[bytes / 20 * part + (long)number + turn] == 0);
        pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
    }
    return NULL;
}

int main(int count, char **words) {
    pthread_t threads[THREADS];
    pthread_barrier_init(&barrier, NULL, THREADS + 1);
    if (strstr(words[1], "loader")) pthread_create(threads, NULL, map, NULL), pthread_join(*threads, NULL);
    else map(NULL);
    if (strstr(words[1], "removed")) assert(unlink("survey") == 0);
    if (strstr(words[1], "renamed")) assert(rename("survey", "taken") == 0);
    for (long i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, read_parts, (void *)i);
    pthread_barrier_wait(&barrier);
    fputs("at one\n", stderr);
    while (access("one", F_OK) != 0) usleep(10000);
    for (int i = 0; i < 3; i++) pthread_barrier_wait(&barrier);
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    assert(munmap(view, bytes) == 0);
    puts("right");
}
