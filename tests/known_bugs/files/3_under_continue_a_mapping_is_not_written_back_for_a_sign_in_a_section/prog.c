/* A thread stores to a mapping, and says so, while it holds a mutex. */
#include "common.h"
MUTEX(mutex);

static void *store(void *table) {
    if (!control) LOCK(&mutex);
    *(char *)table = 'x';
    cue("stored"), await("seen");
    if (!control) UNLOCK(&mutex);
    return 0;
}

int main(int argc, char **argv) {
    char *table = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open("table", O_RDWR), 0);
    control = IS_CONTROL;
    join(spawn(store, (long)table));
}
