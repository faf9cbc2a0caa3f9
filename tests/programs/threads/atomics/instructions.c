/* Every instruction that can be locked, at every width, on shared memory and on private.
 * It prints all that each leaves behind, so that a native run can be compared bit for bit. */
#include "../common.h"

struct state {
    uint64_t a, b, c, d, flags;
};
typedef uint64_t words[6] __attribute__((aligned(16)));

__attribute__((used)) static words global;
static __thread words local;

static void show(const char *text, struct state s, uint64_t *w) {
    printf("%s: %lx %lx %lx %lx, flags %lx, memory", text, s.a, s.b, s.c, s.d, s.flags);
    for (int i = 0; i < 6; i++) printf(" %lx", w[i]);
    puts("");
}

/* The word is w[2], whose address is in rdi. Only the `defined` flags are shown. */
#define TRY(text, defined)                                                                                  \
    do {                                                                                                    \
        struct state s = before;                                                                            \
        for (int i = 0; i < 6; i++) w[i] = filling;                                                         \
        asm volatile("lea -128(%%rsp), %%rsp; push %4; popfq;" text "; pushfq; pop %4; lea 128(%%rsp), %%rsp" \
                     : "+a"(s.a), "+b"(s.b), "+c"(s.c), "+d"(s.d), "+r"(s.flags)                            \
                     : "D"(w + 2), "S"(1l)                                                                  \
                     : "memory", "cc");                                                                     \
        s.flags &= defined;                                                                                 \
        show(text, s, w);                                                                                   \
    } while (0)

enum { ALL = 0x8D5, LOGIC = 0x8C5, CARRY = 1 };

#define WIDE(name, defined)                       \
    TRY("lock " name " %%bx, (%%rdi)", defined);  \
    TRY("lock " name " %%ecx, (%%rdi)", defined); \
    TRY("lock " name " %%rdx, -8(%%rdi, %%rsi, 8)", defined)
#define BINARY(name, defined)                    \
    TRY("lock " name " %%bl, (%%rdi)", defined); \
    TRY("lock " name " %%ah, (%%rdi)", defined); \
    WIDE(name, defined)
#define ARITHMETIC(name, defined)                 \
    BINARY(name, defined);                        \
    TRY("lock " name "b $-3, 1(%%rdi)", defined); \
    TRY("lock " name "w $-3, (%%rdi)", defined);  \
    TRY("lock " name "q $-70000, (%%rdi)", defined)
#define UNARY(name)                      \
    TRY("lock " name "b (%%rdi)", ALL);  \
    TRY("lock " name "w (%%rdi)", ALL);  \
    TRY("lock " name "l 4(%%rdi)", ALL); \
    TRY("lock " name "q (%%rdi)", ALL)
#define BIT(name)                                 \
    TRY("mov $-77, %%ebx; lock " name " %%bx, (%%rdi)", CARRY);  \
    TRY("mov $-33, %%ecx; lock " name " %%ecx, (%%rdi)", CARRY); \
    TRY("mov $130, %%edx; lock " name " %%rdx, (%%rdi)", CARRY); \
    TRY("lock " name "l $37, (%%rdi)", CARRY)

static void try_all(uint64_t *w, struct state before, uint64_t filling) {
    ARITHMETIC("add", ALL);
    ARITHMETIC("adc", ALL);
    ARITHMETIC("sub", ALL);
    ARITHMETIC("sbb", ALL);
    ARITHMETIC("and", LOGIC);
    ARITHMETIC("or", LOGIC);
    ARITHMETIC("xor", LOGIC);
    BINARY("xadd", ALL);
    BINARY("xchg", ALL);
    BINARY("cmpxchg", ALL);
    UNARY("inc");
    UNARY("dec");
    UNARY("neg");
    UNARY("not");
    BIT("bts");
    BIT("btr");
    BIT("btc");
    TRY("xchg %%eax, (%%rdi)", ALL);
    TRY("lock cmpxchg8b (%%rdi)", ALL);
    TRY("lock cmpxchg16b (%%rdi)", ALL);
    TRY("lock xadd %%ecx, global(%%rip)", ALL);
    TRY("push %%rbx; lock xadd %%rcx, (%%rsp); pop %%rbx", ALL);
    TRY("mfence", ALL);
    TRY("lock orq $0, (%%rsp)", 0);
}

static void *try_everywhere(void *unused) {
    const uint64_t odd = 0x8877665544332211;
    for (int round = 0; round < 2; round++) {
        uint64_t *w = round ? local : global;
        try_all(w, (struct state){odd, -5, 0x1ffffffff, odd, 0}, odd);
        try_all(w, (struct state){0xabcdef0000000001, 1, 0x7fffffff, 1ul << 63, ALL}, -1);
    }
    return unused;
}

int main(void) { finish(start(try_everywhere, NULL)); }
