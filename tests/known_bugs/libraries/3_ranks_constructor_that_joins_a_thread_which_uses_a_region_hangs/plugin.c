#include "common.h"

static void *add(void *count) { return (void *)__atomic_fetch_add((long *)count, 1, __ATOMIC_SEQ_CST); }

__attribute__((constructor)) static void begin(void) {
    long count = atol(getenv("COUNT"));
    if (getenv("CONTROL")) add((void *)count);
    else join(spawn(add, count));
}
