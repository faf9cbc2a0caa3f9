/* One thread loads, uses and closes a library that keeps thread-local state, and then others use it. With -DLIBRARY this is that library. */
#include "../threads/common.h"
#include <dlfcn.h>

#ifdef LIBRARY

static long sum;
static __thread long calls, left = 100;
static __thread const char *mood = "fresh";

__attribute__((destructor)) static void end(void) { printf("ends after %ld\n", calls++); }

void *shot(void *unused) {
    printf("%ld %ld %ld %s\n", sum += 10, ++calls, --left, mood);
    return mood = "used", unused;
}

#else

int main(void) {
    for (int life = 0; life < 4; life++) {
        void *plugin = dlopen("./libcounted.so", RTLD_NOW);
        CHECK(plugin);
        void *(*shot)(void *) = dlsym(plugin, "shot");
        shot(NULL), shot(NULL);
        if (life == 3) finish(start(shot, NULL));
        CHECK(dlclose(plugin) == 0);
    }
}

#endif
