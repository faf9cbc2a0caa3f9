#include "common.h"
#include <dlfcn.h>

#ifdef UNLINKED
#define CALL(type, name) ((type)dlsym(dlopen(getenv("RUNTIME"), RTLD_NOW | RTLD_GLOBAL), #name))
#else
#define CALL(type, name) ((type)name)
#endif

static void add(long *count) { __atomic_fetch_add(count, 1, __ATOMIC_SEQ_CST); }
/* A plugin stores its function here. */
void (*registered)(long *) = add;

int main(int argc, char **argv) {
    if (!strcmp(argv[1], "rewrite")) NEED(!mprotect((void *)((long)add & -4096), 4096, PROT_READ | PROT_WRITE | PROT_EXEC));
    int (*barrier)(void) = CALL(int (*)(void), lockclock_barrier), rank = CALL(int (*)(void), lockclock_rank)();
    long *count = CALL(void *(*)(const char *, size_t), lockclock_region)("count", sizeof *count);
    barrier();
    if (!strcmp(argv[1], "plugin")) NEED(dlopen("./libplugin.so", RTLD_NOW));
    registered(count);
    barrier();
    if (!rank) ANSWER(*count == 3, "three ranks have counted to %ld", *count);
}
