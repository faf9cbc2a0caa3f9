#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

void *__libc_malloc(size_t);
void __libc_free(void *);

#ifdef CONTROL
_Thread_local
#endif
_Atomic long live;

void *malloc(size_t size) {
    live++;
    return __libc_malloc(size);
}

void free(void *block) {
    if (block) live--;
    __libc_free(block);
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
