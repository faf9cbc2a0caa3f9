/* Each way to synchronise is a call that spy.c sees, and leaves what the instruction would. This is C, and C++ too. */
#include "spy.h"
#include <signal.h>

#define APART __attribute__((noinline))
#define VOLATILE_STORE 0x103

typedef float Four __attribute__((vector_size(16)));

struct Words {
    char byte;
    short half;
    int word;
    long whole;
    float single;
    double twice;
    long double extended;
    void *pointer;
    long (*function)(long, long, long, long, long, long, long, long);
    Four vector;
    int low : 3, high : 9;
    struct __attribute__((packed)) { char before; int word; } packed;
};

static void built_ins(struct Words *far) {
    long expected = 1;
    double value = 2.5, read;
    __atomic_store_n(&far->word, 7, __ATOMIC_RELEASE), CHECK(last_order() == __ATOMIC_RELEASE);
    CHECK(__atomic_load_n(&far->word, __ATOMIC_ACQUIRE) == 7 && last_order() >= __ATOMIC_ACQUIRE);
    CHECK(__atomic_add_fetch(&far->half, 3, __ATOMIC_RELAXED) == 3 && last_order() == __ATOMIC_RELAXED);
    CHECK(!__atomic_compare_exchange_n(&far->whole, &expected, 9, 0, __ATOMIC_SEQ_CST, __ATOMIC_RELAXED) && expected == 0);
    CHECK(__atomic_compare_exchange_n(&far->whole, &expected, 9, 1, __ATOMIC_SEQ_CST, __ATOMIC_RELAXED));
    CHECK(__sync_lock_test_and_set(&far->whole, 4) == 9);
    __sync_lock_release(&far->whole), CHECK(__atomic_exchange_n(&far->whole, 1, __ATOMIC_ACQ_REL) == 0);
    CHECK(!__atomic_test_and_set(&far->byte, __ATOMIC_ACQUIRE) && __atomic_test_and_set(&far->byte, __ATOMIC_ACQUIRE));
    __atomic_clear(&far->byte, __ATOMIC_RELEASE), CHECK(last_order() == __ATOMIC_RELEASE);
    CHECK(!__atomic_test_and_set(&far->byte, __ATOMIC_SEQ_CST));
    __atomic_clear(&far->byte, __ATOMIC_SEQ_CST), CHECK(last_order() == __ATOMIC_SEQ_CST);
    __atomic_store(&far->twice, &value, __ATOMIC_RELAXED), __atomic_load(&far->twice, &read, __ATOMIC_RELAXED), CHECK(read == 2.5);
#ifdef __clang__ /* GCC's fences stay instructions, which the runtime traps. */
    calls(), __atomic_thread_fence(__ATOMIC_SEQ_CST), CHECK(calls() == 1 && last_order() == __ATOMIC_SEQ_CST);
    __sync_synchronize(), CHECK(calls() == 1);
#endif
}

/* Compilers choose an instruction by what is asked of the result: nothing, the flags, or the old value. */
#define UPDATES(word) \
    __atomic_store_n(word, 0, __ATOMIC_SEQ_CST), __atomic_fetch_add(word, 1, __ATOMIC_RELAXED), __sync_fetch_and_add(word, 4); \
    __atomic_fetch_or(word, 0x30, __ATOMIC_RELEASE), CHECK(last_order() == __ATOMIC_RELEASE); \
    __sync_fetch_and_and(word, ~0x10), __sync_fetch_and_xor(word, 3), __atomic_fetch_sub(word, 1, __ATOMIC_RELAXED); \
    CHECK(__sync_val_compare_and_swap(word, 0, 1) == 0x25 && __sync_bool_compare_and_swap(word, 0x25, 2)); \
    CHECK(__atomic_sub_fetch(word, 1, __ATOMIC_ACQ_REL) != 0 && __atomic_sub_fetch(word, 1, __ATOMIC_ACQ_REL) == 0); \
    CHECK(__sync_sub_and_fetch(word, 1) < 0 && __sync_fetch_and_and(word, 6) == -1 && __sync_fetch_and_add(word, 0) == 6)

static void updates(struct Words *far) {
    UPDATES(&far->byte);
    UPDATES(&far->half);
    UPDATES(&far->word);
    UPDATES(&far->whole);
}

APART long weigh(long a, long b, long c, long d, long e, long f, long g, long h) { return a + b + c + d + e + f + 2 * g + 3 * h; }

static void every_type(volatile struct Words *far) {
    Four four = {1, 2, 3, 4};
    far->byte = -3, CHECK(last_order() == VOLATILE_STORE), CHECK(far->byte == -3);
    far->half = -300, far->word = far->half, far->word = far->word + 1, CHECK(far->word == -299);
    far->single = 1.5, far->twice = far->single * 3, far->extended = far->twice + 1, CHECK(far->extended == 5.5);
    far->vector = four, four = far->vector * 2, CHECK(four[0] == 2 && four[3] == 8);
    far->low = 2, far->high = -100, CHECK(far->low == 2 && far->high == -100);
    far->packed.word = 0x01020304, CHECK(far->packed.word == 0x01020304);
    far->whole = 1L << 40, far->function = weigh;
    CHECK(far->function(1, 1, 1, 1, 1, 1, far->whole, far->whole) == 6 + (5L << 40));
}

APART static int lends_its_frame(volatile struct Words *far) {
    char frame[256];
    far->pointer = frame;
#ifdef __GCC_HAVE_DWARF2_CFI_ASM
    CHECK(last_came_through(__builtin_return_address(0)));
#endif
    return snprintf((char *)far->pointer, 8, "%d", 7) == 1 && frame[0] == '7';
}

static volatile int step = 1;

/* Keeps many values in registers, and in the red zone, across volatile accesses. */
APART static double crowded(const volatile int *far) {
    double sums[192], total = 0;
    long a = 1, b = 2, c = 3, d = 4, e = 5, f = 6, g = 7, h = 8;
    for (int at = 0; at < 192; at++) sums[at] = at;
    for (int round = 0; round < 9; round++) {
        int is_odd = (a ^ round) & 1, by = far ? *far : 1;
        a += is_odd ? b : by, b += c, c += d, d += e, e += f, f += g, g += h, h += a;
#pragma GCC unroll 192
        for (int at = 0; at < 192; at++) sums[at] = 2 * sums[at] + by;
    }
    for (int at = 0; at < 192; at++) total += sums[at];
    return total + a + b + c + d + e + f + g + h;
}

APART static void set(volatile int *flag) { *flag = 1; }

static void own_locals_are_no_calls(void) {
    volatile double sink = 0;
    for (volatile int turn = 0; turn < 100; turn = turn + 1) sink = sink + turn;
    CHECK(sink == 4950 && calls() == 0);
}

APART static void lent_locals_are(void) {
    {
        int neighbour = 0;
        set(&neighbour), calls();
    }
    {
        volatile int lent = 0;
        set(&lent), CHECK(lent == 1 && calls() == 3);
    }
}

static volatile sig_atomic_t caught;
static void catch_it(int number) { caught = number; }

int main(void) {
    built_ins((struct Words *)remote);
    updates((struct Words *)remote);
    every_type((struct Words *)remote);
    CHECK(lends_its_frame((struct Words *)remote));
    calls(), CHECK(crowded(&step) == crowded(NULL) && calls() == 9);
    own_locals_are_no_calls();
    lent_locals_are();
    signal(SIGUSR1, catch_it), raise(SIGUSR1), CHECK(caught == SIGUSR1 && calls() == 2);
}
