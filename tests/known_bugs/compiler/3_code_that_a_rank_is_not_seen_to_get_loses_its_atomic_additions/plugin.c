#include <stdlib.h>

__attribute__((constructor)) static void begin(void) { __atomic_fetch_add((long *)atol(getenv("COUNT")), 1, __ATOMIC_SEQ_CST); }
