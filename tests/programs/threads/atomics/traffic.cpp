// Atomics whose cost in messages is known. The first argument names the part, and the second says how often each thread does its work.
#include "../common.h"
#include <atomic>
#include <memory>
#include <string>

static long turns;
static std::atomic<long> count, limit{7};
static pthread_barrier_t all;

__attribute__((noinline)) static long value_of(std::shared_ptr<long> copy) { return *copy; }

// Each thread's own pointers, and its own note of its progress.
static void *own(void *) {
    long sum = 0;
    auto kept = std::make_shared<long>(1);
    volatile long *progress = new long;
    for (long turn = 0; turn < turns; turn++) {
        sum += value_of(kept) + value_of(std::make_shared<long>(2));
        *progress = turn;
    }
    count += sum + *progress;
    return nullptr;
}

// A word that all read, beside one that each changes once.
static void *reading(void *) {
    long sum = 0;
    for (long turn = 0; turn < turns; turn++) {
        sum += limit;
        if (turn == turns / 2) count++;
    }
    count += sum;
    return nullptr;
}

// Tickets, with some work for each.
static void *tickets(void *) {
    pthread_barrier_wait(&all);
    long last = -1;
    for (long turn = 0; turn < turns; turn++) {
        long ticket = count++;
        CHECK(ticket > last);
        last = ticket;
        usleep(200);
    }
    return nullptr;
}

// One word is used plainly between its atomic phases, by another thread each time.
static void *phases(void *argument) {
    static long word;
    for (long turn = 0; turn < turns; turn++) {
        if (turn % TEAM == (long)argument) word = turn % 2;
        pthread_barrier_wait(&all);
        for (int step = 0; step < 3; step++) __atomic_fetch_add(&word, 1, __ATOMIC_RELAXED);
        pthread_barrier_wait(&all);
        CHECK(word == turn % 2 + 3 * TEAM);
        pthread_barrier_wait(&all);
    }
    return nullptr;
}

int main(int, char **argv) {
    std::string part = argv[1];
    turns = atol(argv[2]);
    pthread_barrier_init(&all, nullptr, TEAM);
    team(part == "own" ? own : part == "reading" ? reading : part == "tickets" ? tickets : phases);
    printf("%ld\n", count.load());
}
