/* Threads take turns at loading, using and closing a library that keeps state. With -fPIC -DLIBRARY this is that library. */
#include "../threads/common.h"
#include <dlfcn.h>

#ifdef LIBRARY

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_once_t once = PTHREAD_ONCE_INIT;
static long sum = 1000, counts[5000], *last = &counts[4999];

static void say_handler(void) { puts("handler"); }
static void say_once(void) { puts("once"); }
__attribute__((constructor)) static void begin(void) { printf("begins at %ld\n", sum), atexit(say_handler); }
__attribute__((destructor)) static void end(void) { printf("ends at %ld and %ld\n", sum, *last); }

void *add(void *unused) {
    pthread_once(&once, say_once);
    pthread_mutex_lock(&mutex);
    sum += 10, ++*last;
    pthread_mutex_unlock(&mutex);
    return unused;
}

#else

static void *load(void *mode) {
    void *handle = dlopen("./librenewed.so", RTLD_NOW | (long)mode);
    CHECK(handle);
    return handle;
}

static void *unload(void *handle) {
    CHECK(dlclose(handle) == 0);
    return puts("closed"), NULL;
}

int main(int argc, char **argv) {
    for (int life = 0; life < 3; life++) {
        void *handle = life % 2 ? load(0) : finish(start(load, 0));
        team(dlsym(handle, "add"));
        unload(load(0));
        team(dlsym(handle, "add"));
        life % 2 ? finish(start(unload, handle)) : unload(handle);
    }
    if (argc > 1) {
        team(dlsym(load(0), "add"));
        unload(load((void *)RTLD_NODELETE));
        unload(load(0));
    }
}

#endif
