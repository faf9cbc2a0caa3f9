// The program wraps malloc and the mutex functions, as programs that count or trace them do, in two usual ways.
// With "control" the wrappers find the next function by dlsym.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

void *__libc_malloc(size_t bytes);
static int by_name, by_version;
static pthread_mutex_t mutex;

static void *next(const char *name) { return by_version ? dlvsym(RTLD_NEXT, name, "GLIBC_2.2.5") : dlsym(RTLD_NEXT, name); }

void *malloc(size_t bytes) {
    static void *(*real)(size_t);
    if (by_name) return __libc_malloc(bytes);
    return (real ?: (real = dlsym(RTLD_NEXT, "malloc")))(bytes);
}

static int (*lock)(pthread_mutex_t *), (*unlock)(pthread_mutex_t *);

static void *count_up(void *counter) {
    for (int i = 0; i < 100; i++) lock(&mutex), ++*(volatile long *)counter, unlock(&mutex), usleep(2000);
    return 0;
}

int main(int count, char **arguments) {
    by_name = count == 2 && !strcmp(arguments[1], "malloc"), by_version = count == 2 && !by_name;
    lock = next("pthread_mutex_lock"), unlock = next("pthread_mutex_unlock");
    long *counter = malloc(sizeof *counter);
    *counter = 0, by_name = 0;
    pthread_t threads[3];
    for (int i = 0; i < 3; i++) pthread_create(&threads[i], 0, count_up, counter);
    for (int i = 0; i < 3; i++) pthread_join(threads[i], 0);
    printf("counted %ld\n", *counter);
}
