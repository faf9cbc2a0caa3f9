/* A rank has its region before it loads a library, whose atomics it uses there. It does that twice. */
#include "check.h"
#include <dlfcn.h>

#ifdef LIBRARY
void deposit(long *bin) { __atomic_fetch_add(bin, 1, __ATOMIC_RELAXED); }
#else
enum { TIMES = 30 };

static void counts(void) {
    long *bin = region("bin", sizeof *bin);
    for (int loads = 1; loads <= 2; loads++) {
        void *library = dlopen("./liblate.so", RTLD_NOW), (*deposit)(long *) = dlsym(library, "deposit");
        BARRIER();
        for (int i = 0; i < TIMES; i++) deposit(bin);
        OK(dlclose(library));
        BARRIER();
        EQUAL(*bin, loads * TIMES * ranks);
    }
}

MAIN(CASE(counts))
#endif
