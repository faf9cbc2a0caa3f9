#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

void __libc_free(void *);
_Thread_local long frees;

void free(void *block) {
    static void (*next)(void *);
#ifdef CONTROL
    next = __libc_free;
#endif
    if (!next) next = dlsym(RTLD_NEXT, "free");
    frees++;
    next(block);
}

static void *work(void *unused) { return malloc(10); }

int main(void) {
    pthread_t thread;
    void *block;
    pthread_create(&thread, 0, work, 0);
    pthread_join(thread, &block);
    free(block);
    puts("done");
    return 0;
}
