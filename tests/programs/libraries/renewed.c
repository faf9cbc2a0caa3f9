/* Threads take turns at loading, using and closing a library that keeps state. With -fPIC -DLIBRARY this is that library. */
#include "../threads/common.h"
#include <dlfcn.h>
#include <sys/wait.h>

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

static void use_once(void) {
    void *handle = load(0);
    ((void *(*)(void *))dlsym(handle, "add"))(NULL);
    unload(handle);
}

/* Neither a look, nor a child's exit, nor the loading of another library wakes one that is closed. An exit handler may. */
static void leave_it_closed(void) {
    use_once();
    CHECK(!dlopen("./librenewed.so", RTLD_NOW | RTLD_NOLOAD) && fflush(stdout) == 0);
    if (!fork()) execl("./missing", "missing", NULL), exit(0);
    CHECK(wait(NULL) > 0 && dlopen("./libnamesake.so", RTLD_NOW | RTLD_GLOBAL));
    atexit(use_once);
}

/* The plugin brings the library with it, which the program has open under another name too. */
static void share_a_helper(void) {
    void *plugin = dlopen("./libplugin.so", RTLD_NOW), *helper = dlopen("./liblink.so", RTLD_NOW);
    CHECK(plugin && helper);
    unload(plugin);
    team(dlsym(helper, "add"));
}

int main(int argc, char **argv) {
    if (argc > 1 && !strcmp(argv[1], "closed")) return leave_it_closed(), 0;
    for (int shots = argc > 1 && !strcmp(argv[1], "fortran") ? 2 : 0; shots--;) {
        void *solver = load(0);
        ((void (*)(void))dlsym(solver, "shot"))();
        unload(solver);
        if (!shots) return 0;
    }
    if (argc > 1 && !strcmp(argv[1], "helper")) return share_a_helper(), 0;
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
