// Data that is handed over by a local static, by `std::call_once` behind a flag, and by locked instructions in assembly.
#include "../common.h"
#include <atomic>
#include <mutex>
#include <utility>
#include <vector>

enum { ROUNDS = 12, WORDS = 3000 };

static pthread_barrier_t barrier;
static long table[WORDS];
static std::atomic<int> stale;

static long fill(long value) {
    for (long &word : table) word = value;
    return value;
}

static void expect(long value) {
    int differs = 0;
    for (long word : table) differs |= word != value;
    if (differs) stale++;
}

template <int round> static void use_static() {
    static long value = fill(round + 1);
    expect(value);
    pthread_barrier_wait(&barrier);
}

template <int... rounds> static void use_statics(std::integer_sequence<int, rounds...>) { (use_static<rounds>(), ...); }

static void use_once(int round, bool is_late) {
    static std::once_flag once[ROUNDS];
    static std::atomic<bool> is_ready[ROUNDS];
    while (is_late && !is_ready[round].load(std::memory_order_relaxed)) sched_yield();
    if (!is_ready[round].load(std::memory_order_acquire))
        std::call_once(once[round], [&] { fill(-round - 1), is_ready[round].store(true, std::memory_order_release); });
    expect(-round - 1);
    pthread_barrier_wait(&barrier);
}

// Odd tickets are served by a release store, and even ones in assembly.
static void use_ticket() {
    static int next, serving;
    int ticket = 1;
    asm volatile("lock xaddl %0, %1" : "+r"(ticket), "+m"(next)::"memory");
    while (__atomic_load_n(&serving, __ATOMIC_ACQUIRE) != ticket) sched_yield();
    if (ticket > 0) expect(ticket);
    fill(ticket + 1);
    if (ticket % 2) __atomic_store_n(&serving, ticket + 1, __ATOMIC_RELEASE);
    else asm volatile("lock incl %0" : "+m"(serving)::"memory");
}

int main() {
    pthread_barrier_init(&barrier, nullptr, TEAM);
    team([](void *number) {
        use_statics(std::make_integer_sequence<int, ROUNDS>());
        for (int round = 0; round < ROUNDS; round++) use_once(round, (long)number % 2);
        for (int round = 0; round < ROUNDS; round++) use_ticket();
        return number;
    });
    printf("%d stale\n", stale.load());
}
