/* Every function of libatomic's, on words of every size: shared and private, while `main` is alone and beside another thread. */
#include "../common.h"
#include <stdatomic.h>
#include <stdbool.h>

typedef unsigned __int128 wide;

static _Alignas(16) unsigned char shared[48];
static __thread _Alignas(16) unsigned char own[48];
static const wide first = (wide)0xF1E2D3C4B5A69788 << 64 | 0x99AABBCCDDEEFF87, second = (wide)0x8123456789ABCDEF << 64 | 0xFEDCBA98F654B2D5;

/* Compilers choose among these by the size. */
void any_load(size_t, void *, void *, int) __asm__("__atomic_load");
void any_store(size_t, void *, const void *, int) __asm__("__atomic_store");
void any_exchange(size_t, void *, const void *, void *, int) __asm__("__atomic_exchange");
bool any_compare_exchange(size_t, void *, void *, const void *, int, int) __asm__("__atomic_compare_exchange");

/* Prints a result, and the word with its neighbours. */
static void show(const char *name, wide result, unsigned char *bytes) {
    printf("%s gives %lx %lx, and leaves ", name, (long)(result >> 64), (long)result);
    for (int index = 15; index <= 32; index++) printf("%02x", bytes[index]);
    puts("");
}

#define UPDATE(name, type, size)                                                   \
    type name##_##size(void *, type, int) __asm__("__atomic_" #name "_" #size);    \
    __atomic_store_n(word, (type)first, __ATOMIC_RELAXED);                         \
    show(#name, name##_##size(word, (type)second, __ATOMIC_ACQ_REL), bytes);
#define BOTH(name, type, size) UPDATE(fetch_##name, type, size) UPDATE(name##_fetch, type, size)
#define ALL(type, size)                                                                                                    \
    {                                                                                                                      \
        type *word = (type *)(bytes + 16), seen = 1;                                                                       \
        bool test_and_set_##size(void *, int) __asm__("__atomic_test_and_set_" #size);                                     \
        BOTH(add, type, size) BOTH(sub, type, size) BOTH(and, type, size) BOTH(or, type, size) BOTH(xor, type, size)       \
        BOTH(nand, type, size) UPDATE(exchange, type, size)                                                                \
        for (int try = 0; try < 2; try++)                                                                                  \
            show("swap", __atomic_compare_exchange_n(word, &seen, (type)first, 0, __ATOMIC_SEQ_CST, __ATOMIC_RELAXED), bytes); \
        show("load", __atomic_load_n(word, __ATOMIC_ACQUIRE), bytes);                                                      \
        for (int try = 0; try < 2; try++) show("any swap", any_compare_exchange(size, word, &seen, &second, 5, 5), bytes); \
        any_exchange(size, word, &first, &seen, 5), show("any exchange", seen, bytes);                                     \
        any_store(size, word, &(wide){0}, 5), any_load(size, word, &seen, 5), show("any load", seen, bytes);               \
        for (int try = 0; try < 2; try++) show("test and set", test_and_set_##size(word, 5), bytes);                       \
    }

static void use(unsigned char *bytes) {
    atomic_flag *flag = (atomic_flag *)(bytes + 16);
    memset(bytes, 0x5A, sizeof shared);
    ALL(uint8_t, 1) ALL(uint16_t, 2) ALL(uint32_t, 4) ALL(uint64_t, 8) ALL(wide, 16)
    (atomic_flag_clear)(flag);
    for (int try = 0; try < 2; try++) show("flag", (atomic_flag_test_and_set)(flag), bytes);
    (atomic_flag_clear_explicit)(flag, memory_order_release), (atomic_thread_fence)(memory_order_seq_cst);
    for (int try = 0; try < 2; try++) show("flag", (atomic_flag_test_and_set_explicit)(flag, memory_order_acquire), bytes);
}

static void *use_both(void *unused) { return use(shared), use(own), unused; }

int main(void) {
    use_both(NULL);
    finish(start(use_both, NULL));
}
