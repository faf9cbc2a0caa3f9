/* Threads count by hand-written code that has a table behind it, and no unwind tables. The table would pass for atomics. */
#include "../common.h"

void increment(long *);
extern const unsigned char table[];
__asm__(".text\nincrement: lock incq (%rdi)\n ret\ntable: .byte 0x06, 0x87, 0x07, 0xF0, 0xFF, 0x07, 0xC3, 0x60");

static long total;
static void (*volatile indirect)(long *);

static void *count(void *unused) {
    for (int i = 0; i < 50; i++) indirect(&total);
    return unused;
}

int main(void) {
    indirect = increment;
    team(count);
    printf("%ld %x %x\n", total, table[1], table[3]);
}
