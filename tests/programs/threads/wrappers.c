/* The ways in which wrappers reach libc's functions. With -DLIBRARY it is a library that looks for one too. */
#include "common.h"
#include <dlfcn.h>

#ifdef LIBRARY
void *next_after_library(const char *name) {
    void *volatile found = dlsym(RTLD_NEXT, name);
    return found;
}
#else
void *__libc_malloc(size_t bytes), __libc_free(void *block), *next_after_library(const char *name);

static pthread_mutex_t mutex;
static int (*lock)(pthread_mutex_t *), (*unlock)(pthread_mutex_t *);
static volatile long *counter;

static void *count_up(void *unused) {
    for (int i = 0; i < 30; i++) {
        lock(&mutex);
        long seen = *counter;
        usleep(100);
        *counter = seen + 1;
        unlock(&mutex);
    }
    return unused;
}

static void count_in(void *block) {
    counter = block, *counter = 0;
    team(count_up);
    printf("%ld\n", *counter);
    __libc_free(block);
}

int main(void) {
    lock = pthread_mutex_lock, unlock = pthread_mutex_unlock;
    count_in(__libc_malloc(sizeof *counter));
    count_in(((void *(*)(size_t))dlsym(RTLD_NEXT, "__libc_malloc"))(sizeof *counter));
    lock = dlvsym(RTLD_NEXT, "pthread_mutex_lock", "GLIBC_2.2.5");
    unlock = dlvsym(RTLD_DEFAULT, "pthread_mutex_unlock", "GLIBC_2.2.5");
    count_in(malloc(sizeof *counter));
    lock = next_after_library("pthread_mutex_lock"), unlock = next_after_library("pthread_mutex_unlock");
    count_in(malloc(sizeof *counter));
}
#endif
