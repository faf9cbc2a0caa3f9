// main changes the format of std::cout, and tells a thread by a release store. But for the control, the program has its own malloc.
#include <atomic>
#include <cstdio>
#include <iostream>
#include <thread>

#ifndef CONTROL
extern "C" void *__libc_malloc(size_t);
extern "C" void *malloc(size_t bytes) { return __libc_malloc(bytes); }
#endif

static std::atomic<int> stage;

int main() {
    std::thread thread([] {
        stage.store(1, std::memory_order_release);
        while (stage != 2) {}
        std::printf("%s the precision is %ld\n", std::cout.precision() == 12 ? "RIGHT" : "WRONG", std::cout.precision());
        stage = 3;
    });
    while (stage != 1) {}
    std::cout.precision(12);
    stage.store(2, std::memory_order_release);
    while (stage != 3) {}
    thread.join();
}
