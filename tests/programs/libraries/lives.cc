// Loads, uses and closes the libraries that its arguments name. With -DNAME this is such a library, and with -DHELPER it calls another.
#include <dlfcn.h>
#include <omp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

#ifdef NAME

#define QUOTED(name) #name
#define TEXT(name) QUOTED(name)

static long sum = 100;
static __thread long calls = 7;

static void before_fork() { puts(TEXT(NAME) " sees a fork"); }
__attribute__((constructor)) static void begin() { printf(TEXT(NAME) " begins at %ld\n", sum), pthread_atfork(before_fork, 0, 0); }
__attribute__((destructor)) static void end() { printf(TEXT(NAME) " ends at %ld\n", sum); }

#ifdef HELPER
extern "C" void HELPER();
#endif

extern "C" void NAME() {
#ifdef OBJECT
    static thread_local struct Object {
        long uses;
        ~Object() { calls = uses; }
    } object;
    object.uses++;
#endif
    printf(TEXT(NAME) " %ld %ld\n", ++sum, ++calls);
#ifdef HELPER
    HELPER();
#endif
}

#else

static void *handles[128];

static void call(void *handle, const char *name) {
    auto function = (void (*)())dlsym(handle, name);
    if (!function) return (void)printf("no %s\n", name);
#pragma omp parallel for ordered num_threads(3) schedule(static, 1)
    for (int turn = 0; turn < 3; turn++) {
#pragma omp ordered
        function();
    }
}

// An argument is a verb and a library's letter.
int main(int count, char **arguments) {
    for (int index = 1; index < count; index++) {
        char verb = arguments[index][0], *name = arguments[index] + 1, path[32];
        void *&handle = handles[(int)*name];
        snprintf(path, sizeof path, "./lib%s.so", name);
        if ((verb == '+' || verb == 'g') && !(handle = dlopen(path, RTLD_NOW | (verb == 'g' ? RTLD_GLOBAL : 0)))) return 2;
        if (verb == '-' && dlclose(handle)) return 3;
        if (verb == '=') call(handle, name);
        if (verb == 's') call(RTLD_DEFAULT, name);
        if (verb == 't') {
            pthread_t thread;
            pthread_create(&thread, 0, [](void *function) { return ((void (*)())function)(), function; }, dlsym(handle, name));
            pthread_join(thread, 0);
        }
        if (verb == 'f') {
            if (!fork()) execl("/bin/true", "true", NULL), _exit(1);
            wait(0);
        }
    }
}

#endif
