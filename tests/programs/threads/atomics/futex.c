/* The futex system call: its errors, and a mutex and an event made of it. */
#include "../common.h"
#include <limits.h>
#include <linux/futex.h>
#include <stdatomic.h>
#include <sys/syscall.h>

static int futex(void *word, int operation, int value, const struct timespec *time) {
    return syscall(SYS_futex, word, operation, value, time, NULL, FUTEX_BITSET_MATCH_ANY) < 0 ? errno : 0;
}

enum { FREE, HELD, AWAITED };
static atomic_int mutex, has_begun;
static long guarded;

static void *count(void *unused) {
    while (!has_begun) futex(&has_begun, FUTEX_WAIT_PRIVATE, 0, NULL);
    for (int round = 0; round < 50; round++) {
        int expected = FREE;
        if (!atomic_compare_exchange_strong(&mutex, &expected, HELD))
            while (atomic_exchange(&mutex, AWAITED) != FREE) futex(&mutex, FUTEX_WAIT_PRIVATE, AWAITED, NULL);
        guarded++;
        if (atomic_exchange(&mutex, FREE) == AWAITED) futex(&mutex, FUTEX_WAKE_PRIVATE, 1, NULL);
    }
    return unused;
}

int main(void) {
    pthread_t threads[TEAM];
    for (int i = 0; i < TEAM; i++) threads[i] = start(count, NULL);

    CHECK(futex(&has_begun, FUTEX_WAIT, 1, NULL) == EAGAIN);
    CHECK(futex((char *)&has_begun + 1, FUTEX_WAIT, 0, NULL) == EINVAL);
    CHECK(futex(&has_begun, FUTEX_WAIT, 0, &(struct timespec){.tv_nsec = -1}) == EINVAL);
    CHECK(futex(&has_begun, FUTEX_WAIT, 0, &(struct timespec){.tv_nsec = 2000000}) == ETIMEDOUT);
    struct timespec soon = after_ms(CLOCK_MONOTONIC, 2);
    CHECK(futex(&has_begun, FUTEX_WAIT_BITSET, 0, &soon) == ETIMEDOUT);
    soon = after_ms(CLOCK_REALTIME, 2);
    CHECK(futex(&has_begun, FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME, 0, &soon) == ETIMEDOUT);

    /* A plain store, which the wake must pass on. */
    atomic_store_explicit(&has_begun, 1, memory_order_release);
    CHECK(futex(&has_begun, FUTEX_WAKE_PRIVATE, INT_MAX, NULL) == 0);
    for (int i = 0; i < TEAM; i++) finish(threads[i]);
    printf("%ld\n", guarded);
}
