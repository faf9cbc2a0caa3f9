#include <stdatomic.h>

void set(atomic_int *flag) { atomic_store_explicit(flag, 1, memory_order_release); }
int is_set(atomic_int *flag) { return atomic_load_explicit(flag, memory_order_acquire); }
