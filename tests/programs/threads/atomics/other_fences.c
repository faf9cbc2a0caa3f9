/* Fences that are not written as compilers write them. */
#include "../common.h"
#include <linux/membarrier.h>
#include <sys/syscall.h>

enum { ROUNDS = 60 };
static struct {
    _Alignas(4096) volatile long round;
    char has_entered[ROUNDS + 1];
} threads[2];
static pthread_barrier_t barrier;

static void fence(long round) {
    unsigned char dummy = 0;
    if (round % 3 == 0) asm volatile("lock; addl $0, -128(%%rsp)" ::: "memory", "cc");
    if (round % 3 == 1) asm volatile("lock; notb %0" : "+m"(dummy)::"memory");
    if (round % 3 == 2) asm volatile("lock; incb %0" : "+m"(dummy)::"memory", "cc");
}

/* Dekker's entry protocol. */
static void *contend(void *number) {
    long me = (long)number;
    for (long round = 1; round <= ROUNDS; round++) {
        (void)threads[!me].round;
        pthread_barrier_wait(&barrier);
        threads[me].round = round;
        fence(round);
        int enters = threads[!me].round != round;
        pthread_barrier_wait(&barrier);
        threads[me].has_entered[round] = enters;
    }
    return NULL;
}

static void *ask_kernel(void *unused) {
    CHECK(syscall(SYS_membarrier, MEMBARRIER_CMD_QUERY, 0, 0) == -1);
    CHECK(syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0) == -1);
    puts("it is not offered");
    fflush(stdout);
    syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0);
    return unused;
}

int main(int argc, char **argv) {
    if (argc > 1) return finish(start(ask_kernel, NULL)), 0;
    pthread_barrier_init(&barrier, NULL, 2);
    pthread_t first = start(contend, (void *)0), second = start(contend, (void *)1);
    finish(first), finish(second);
    int both = 0;
    for (int round = 1; round <= ROUNDS; round++) both += threads[0].has_entered[round] && threads[1].has_entered[round];
    printf("both entered in %d rounds\n", both);
}
