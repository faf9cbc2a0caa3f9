/* Stands in for libatomic, as the runtime does. It counts its calls, and spoils every register that a call may change.
 * It serves the closed page `remote` from another, so that any access there that is not a call is a crash. */
#include "spy.h"
#include <execinfo.h>
#include <stdbool.h>
#include <stdint.h>
#include <sys/mman.h>

void *remote;
static _Alignas(64) char served[4096];
static int count, order, depth;
static void *callers[16];

__attribute__((constructor)) static void begin(void) { remote = mmap(0, sizeof served, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }

int calls(void) {
    int since_last_asked = count;
    count = 0;
    return since_last_asked;
}

int last_order(void) { return order; }

int last_came_through(void *caller) {
    for (int at = 0; at < depth; at++)
        if (callers[at] == caller) return 1;
    return 0;
}

__attribute__((noinline)) static void *note(void *address, int given) {
    count++, order = given;
    depth = backtrace(callers, sizeof callers / sizeof *callers);
    if (__builtin_cpu_supports("avx512bw"))
        __asm__ volatile(".irp n,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31\nvpxord %zmm\\n, %zmm\\n, %zmm\\n\n.endr\n"
                         ".irp n,0,1,2,3,4,5,6,7\nkxorq %k\\n, %k\\n, %k\\n\n.endr");
    if (__builtin_cpu_supports("avx")) __asm__ volatile("vzeroall");
    __asm__ volatile(".irp n,0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15\npxor %%xmm\\n, %%xmm\\n\n.endr\n"
                     ".irp r,rax,rcx,rdx,rsi,rdi,r8,r9,r10,r11\nxor %%\\r, %%\\r\n.endr"
                     ::: "rax", "rcx", "rdx", "rsi", "rdi", "r8", "r9", "r10", "r11", "cc");
    uintptr_t offset = (uintptr_t)address - (uintptr_t)remote;
    return offset < sizeof served ? served + offset : address;
}

#define DEFINE(returned, name, ...) \
    returned spy##name(__VA_ARGS__) __asm__(#name); \
    returned spy##name(__VA_ARGS__)

#define UPDATE(type, name, assign) \
    DEFINE(type, name, void *at, type value, int order) { \
        type *word = note(at, order), old = *word; \
        return *word assign value, old; \
    }

#define SIZE(bytes, type) \
    DEFINE(type, __atomic_load_##bytes, void *at, int order) { return *(type *)note(at, order); } \
    DEFINE(void, __atomic_store_##bytes, void *at, type value, int order) { *(type *)note(at, order) = value; } \
    UPDATE(type, __atomic_exchange_##bytes, =) \
    UPDATE(type, __atomic_fetch_add_##bytes, +=) \
    UPDATE(type, __atomic_fetch_sub_##bytes, -=) \
    UPDATE(type, __atomic_fetch_and_##bytes, &=) \
    UPDATE(type, __atomic_fetch_or_##bytes, |=) \
    UPDATE(type, __atomic_fetch_xor_##bytes, ^=) \
    DEFINE(bool, __atomic_compare_exchange_##bytes, void *at, type *expected, type value, int order) { \
        type *word = note(at, order); \
        return *word == *expected ? (*word = value, true) : (*expected = *word, false); \
    }

SIZE(1, uint8_t)
SIZE(2, uint16_t)
SIZE(4, uint32_t)
SIZE(8, uint64_t)

void atomic_thread_fence(int order) { note(0, order); }

static int empty_stores;

DEFINE(void, __atomic_store, size_t bytes, void *at, void *value, int order) { note(at, order), empty_stores += !bytes; }

int edges(void) {
    int since_last_asked = empty_stores;
    empty_stores = 0;
    return since_last_asked;
}
