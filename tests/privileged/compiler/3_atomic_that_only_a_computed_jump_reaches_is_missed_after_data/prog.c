/* Three threads count by an atomic increment in hand-written code. */
#include "common.h"

#if IS_DIRECT
#define JUMP "jmp 1f + 16"
#else
#define JUMP "lea 1f(%rip), %rax; add $16, %rax; jmp *%rax"
#endif

void increment(long *);
__asm__(".text; increment: " JUMP "; 1: .fill 16, 1, 6; lock incq (%rdi); ret");

static long count;
static pthread_barrier_t barrier;

static void *add(void *unused) {
    pthread_barrier_wait(&barrier);
    for (int i = 0; i < 100; i++) increment(&count), compute(1);
    pthread_barrier_wait(&barrier);
    return 0;
}

int main(void) {
    pthread_barrier_init(&barrier, 0, 3);
    pthread_t threads[3];
    for (int i = 0; i < 3; i++) threads[i] = spawn(add, 0);
    for (int i = 0; i < 3; i++) join(threads[i]);
    ANSWER(count == 300, "300 atomic increments give %ld", count);
}
