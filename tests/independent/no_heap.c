/* A heap that now and then deals a block twice, to show that parcels.c notices. */
#include <stddef.h>

void *__real_malloc(size_t bytes);

void *__wrap_malloc(size_t bytes) {
    static _Thread_local struct { void *block; size_t bytes, count; } last;
    if (++last.count % 100 || bytes > last.bytes) last.block = __real_malloc(bytes), last.bytes = bytes;
    return last.block;
}

void __wrap_free(void *block) { (void)block; }
