/* A library that the tests build with the plain compiler, so that it is unknown. Its atomics are plain moves. */
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>

static int factor;

static void forget(void) { factor = 0; }

__attribute__((constructor)) static void begin(void) {
    factor = 2;
    atexit(forget);
}

__attribute__((destructor)) static void end(void) { forget(); }

long twice(long number) { return factor * number; }

void release(_Atomic uint64_t *word, uint64_t value) { atomic_store_explicit(word, value, memory_order_release); }

uint64_t acquire(_Atomic uint64_t *word) { return atomic_load_explicit(word, memory_order_acquire); }
