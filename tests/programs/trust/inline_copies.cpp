// A trusted library with -DTRUSTED, a marked one with -DREAD=HOW_TO_CALL_READ_FLAG, and otherwise their program.
#include <atomic>
#include <cstdio>
#include <thread>

#define INLINE __attribute__((noipa)) inline
INLINE int read_flag(std::atomic<int> &flag) { return flag.load(std::memory_order_acquire); }
INLINE int relay(std::atomic<int> &flag) { return read_flag(flag); }
INLINE int twice(int number) { return 2 * number; }

int one(), hand_over();

#if defined TRUSTED
#ifdef OFFERS
INLINE int thrice(int number) { return 3 * number; }
auto *default_callback() { return thrice; }
#endif

int one() {
    std::atomic<int> own{1};
    return twice(relay(own)) - 1;
}
#elif defined READ
#ifdef IN_DATA
static int (*volatile in_data)(std::atomic<int> &) = IN_DATA;
#endif

template <class Function> static Function *opaque(Function *volatile function) { return function; }

int hand_over() {
    static int data, found;
    static std::atomic<int> flag;
    std::thread reader([] {
        while (!READ(flag)) {}
        found = data;
    });
    data = opaque(twice)(1);
    flag.store(1, std::memory_order_release);
    reader.join();
    return found;
}
#else
int main() { puts(one() * hand_over() == 2 ? "done" : "stale"); }
#endif
