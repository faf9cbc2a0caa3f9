// A library with every kind of global: guarded, atomic, constructed, thread-local.
#include <atomic>
#include <cstdio>
#include <pthread.h>
#include <stdexcept>
#include <string>
#include <vector>

extern "C" long total;
extern "C" char *motto;
extern "C" pthread_mutex_t guard;

static struct Ledger {
    std::vector<std::string> entries{motto};
    std::atomic<int> calls{0};
    Ledger() { std::puts("tally constructed"); }
    ~Ledger() { std::printf("%s: %zu entries, %d calls\n", entries[0].c_str(), entries.size(), calls.load()); }
} ledger;

static thread_local int own_calls = 100;

// Gives how often this thread has called, and 100 more.
extern "C" int add(long amount) {
    ledger.calls++;
    pthread_mutex_lock(&guard);
    try {
        total += amount;
        throw std::runtime_error("an entry that is too long to lie within its string");
    } catch (const std::exception &entry) {
        ledger.entries.push_back(entry.what());
    }
    pthread_mutex_unlock(&guard);
    return ++own_calls;
}
