/* Every form of update that may be posted, with results that depend on no order. With "unproved": forms that look like those, and may not be. */
#include "common.h"
#include <xmmintrin.h>

enum { ROUNDS = 7, LONG = 3001 };

#define ATOMIC PRAGMA(omp atomic)
static inline void use(const void *pointer) { __asm__ volatile("" ::"r"(pointer) : "memory"); }

#define APART __attribute__((noinline))
#define SHOW(...) do { double all[] = {__VA_ARGS__}; printf("%s", __func__); \
    for (size_t at = 0; at < sizeof all / sizeof *all; at++) printf(" %a", all[at]); puts(""); } while (0)

#define INTEGERS(name, type) \
    APART static void atomic_##name(type *words, int i) { \
        ATOMIC words[0] += i; ATOMIC words[1] -= i; ATOMIC words[2] *= 2 * i + 1; ATOMIC words[3] &= ~(1 << i % 5); \
        ATOMIC words[4] |= 1 << i % 5; ATOMIC words[5] ^= 37 * i; ATOMIC words[6]++; ATOMIC words[7]--; \
    } \
    static void name(void) { \
        static type words[8] = {1, 2, 3, 127, 64, 6, 7, 8}; \
        PRAGMA(omp parallel) for (int i = 0; i < ROUNDS; i++) atomic_##name(words, i + omp_get_thread_num()); \
        SHOW(words[0], words[1], words[2] % 1000, words[3], words[4], words[5], words[6], words[7]); \
        type sum = 1, bits = 0; \
        PRAGMA(omp parallel for reduction(+ : sum) reduction(^ : bits)) for (int i = 0; i < 50; i++) sum += i, bits ^= 7 * i; \
        SHOW(sum, bits); \
    }
INTEGERS(chars, signed char) INTEGERS(shorts, unsigned short) INTEGERS(ints, unsigned) INTEGERS(longs, unsigned long)

#define EXTREMES(name, type) static void name(void) { \
        type most = 3, least = 3, other = 3; \
        PRAGMA(omp parallel for reduction(max : most)) for (int i = -20; i < 50; i++) most = most > (type)i ? most : (type)i; \
        PRAGMA(omp parallel for reduction(min : least)) for (int i = -20; i < 50; i++) least = least < (type)i ? least : (type)i; \
        SHOW(most, least); \
        PRAGMA(omp parallel for reduction(max : most) reduction(min : least, other)) \
        for (int i = -70; i < 90; i++) most = most > (type)i ? most : (type)i, least = least < (type)i ? least : (type)i; \
        SHOW(most, least, other); \
    }
EXTREMES(int_extremes, int) EXTREMES(long_extremes, long) EXTREMES(unsigned_extremes, unsigned)
EXTREMES(float_extremes, float) EXTREMES(double_extremes, double)

#define FLOATS(name, type) \
    APART static void atomic_##name(type *words, type value, double wide) { \
        ATOMIC words[0] += value; ATOMIC words[1] -= value; ATOMIC words[2] *= 2; ATOMIC words[3] += wide; ATOMIC words[4] -= wide; \
    } \
    static void name(int length) { \
        type *words = calloc(LONG, sizeof *words), fixed[11] = {1}, product = 3; \
        words[2] = 1; \
        PRAGMA(omp parallel) for (int i = 0; i < ROUNDS; i++) atomic_##name(words, i + omp_get_thread_num(), 0.1); \
        SHOW(words[0], words[1], words[2], words[3], words[4]); \
        PRAGMA(omp parallel for reduction(* : product)) for (int i = 0; i < 20; i++) product *= 0.5; \
        PRAGMA(omp parallel reduction(+ : words[5 : length], fixed)) \
        for (int i = 0; i < length; i++) words[5 + i] += i + omp_get_thread_num(), fixed[i % 11] += 1; \
        double weighed = 0; \
        for (int i = 5; i < LONG; i++) weighed += (double)words[i] * (i % 13); \
        SHOW(product, weighed, fixed[0], fixed[10]); \
    }
FLOATS(floats, float) FLOATS(doubles, double)

static long done, other;
static double total = 1;

APART static void add_product(double one, double another) {
#pragma omp critical(total)
    total += one * another;
}

static void sections(void) {
    int local = 0;
    use(&local);
#pragma omp parallel
    for (int i = 0; i < ROUNDS; i++) {
#pragma omp critical
        done++, other -= i, local += 2;
    }
#pragma omp parallel
    add_product(1 + 0x1p-30, 0x1p-23 + 0x1p-54);
    SHOW(done, other, local, total);
}

/* Every thread adds the same, so the order does not matter, but its rounding and any regrouping do. */
static void roundings(void) {
    static float sums[3] = {1, 1, 0};
    for (int index = 0; index < 3; index++) {
        float step = index == 2 ? 1e-40f : 0x1.8p-25f;
        use(&step);
#pragma omp parallel firstprivate(step)
        {
            unsigned own = _mm_getcsr();
            if (omp_get_thread_num()) {
                _mm_setcsr(own | (index == 1 ? _MM_ROUND_UP : index == 2 ? 0x8040 : 0));
                for (int i = 0; i < LONG; i++) ATOMIC sums[index] += step;
                _mm_setcsr(own);
            }
        }
    }
    SHOW(sums[0], sums[1], sums[2]);
}

struct pair { long count, weight; };
#pragma omp declare reduction(+ : struct pair : omp_out.weight += omp_out.count, omp_out.count += omp_in.count)

static long pending;

APART static long ticket(long *word) {
    long mine;
#pragma omp atomic capture
    mine = ++*word;
    return mine;
}

APART static void twice_to_one_place(long *one, long *another) {
#pragma omp critical(aliases)
    {
        long first = *one, second = *another;
        *one = first + 1, *another = second + 1;
    }
}

static void unproved(void) {
    long tickets = 0, taken = 0, flipped = 5, seen = 0, alias = 0;
    double captured = 0, running = 0;
    struct pair pair = {0, 0};
#pragma omp parallel reduction(+ : taken, captured, seen, pair)
    {
        double now;
        taken += ticket(&tickets), pair.count = 1;
#pragma omp atomic capture
        now = running += 1;
        captured += now;
        ATOMIC flipped = 3 - flipped;
#pragma omp critical(reads)
        seen += ++done;
#pragma omp critical(operand)
        pending++;
#pragma omp critical(operand)
        pending += pending - pending / 2 * 2 > 5;
        twice_to_one_place(&alias, &alias);
    }
    SHOW(tickets, taken, captured, flipped, seen, pending, alias, pair.count, pair.weight);
}

int main(int count, char **words) {
    if (count > 1) return unproved(), 0;
    chars(), shorts(), ints(), longs(), floats(LONG - 6 + count), doubles(LONG - 6 + count), sections(), roundings();
    int_extremes(), long_extremes(), unsigned_extremes(), float_extremes(), double_extremes();
}
