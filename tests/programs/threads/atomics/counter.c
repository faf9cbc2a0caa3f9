/* A library with an atomic instruction. */
#include <stdatomic.h>

long draw(atomic_long *tickets) { return atomic_fetch_add(tickets, 1); }
