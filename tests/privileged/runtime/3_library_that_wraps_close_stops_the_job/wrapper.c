#define _GNU_SOURCE
#include <dlfcn.h>

long closed;

int NAME(int file) {
    static int (*real)(int);
    if (!real) real = dlsym(RTLD_NEXT, "close");
    __sync_fetch_and_add(&closed, 1);
    return real(file);
}
